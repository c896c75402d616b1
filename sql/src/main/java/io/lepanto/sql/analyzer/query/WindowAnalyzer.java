package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.QueryLevel;
import io.lepanto.sql.analyzer.scope.QueryLevel.Origin;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.WindowSpecification;
import io.lepanto.sql.ast.WindowSpecification.Frame;
import io.lepanto.sql.ast.WindowSpecification.FrameBound;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.WindowCall.BoundKind;
import io.lepanto.sql.plan.WindowCall.FrameUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves named windows, OVER clauses and frames. */
final class WindowAnalyzer {
  private final Scope scope;
  private final ExpressionAnalyzer expressions;
  private final Coercer coercer;
  private final RangeBounds rangeBounds;

  WindowAnalyzer(Scope scope) {
    this.scope = scope;
    expressions = new ExpressionAnalyzer(scope.withClause(Clause.WINDOW_DEFINITION));
    coercer = scope.getContext().getCoercer();
    rangeBounds = new RangeBounds(coercer, new FunctionAnalyzer(scope, expressions));
  }

  void defineWindow(Query.NamedWindow window) {
    Identifier name = window.name();
    if (scope.level().getNamedWindows().put(name.name(), mergeBaseWindow(window.window()))
        != null) {
      throw createWindowError("window \"" + name.name() + "\" is already defined", window.window());
    }
  }

  private WindowSpecification mergeBaseWindow(WindowSpecification window) {
    Identifier baseName = window.baseName();
    if (baseName == null) {
      return window;
    }
    WindowSpecification base = scope.level().getNamedWindows().get(baseName.name());
    String subject = "window \"" + baseName.name() + "\"";
    if (base == null) {
      throw createError(SqlState.UNDEFINED_OBJECT, subject + " does not exist", window.position());
    } else if (window.isReference()) {
      return base;
    } else if (!window.partitionBy().isEmpty()) {
      throw createWindowError("cannot override PARTITION BY clause of " + subject, window);
    } else if (!window.orderBy().isEmpty() && !base.orderBy().isEmpty()) {
      throw createWindowError("cannot override ORDER BY clause of " + subject, window);
    } else if (base.frame() != null) {
      throw createWindowError("cannot copy " + subject + " because it has a frame clause", window);
    }
    List<SortItem> orderBy = window.orderBy().isEmpty() ? base.orderBy() : window.orderBy();
    return new WindowSpecification(
        null, false, base.partitionBy(), orderBy, window.frame(), window.position());
  }

  private static DatabaseException createWindowError(String message, WindowSpecification window) {
    return createError(SqlState.WINDOWING_ERROR, message, window.position());
  }

  /** Registers a call with an OVER clause, and returns a reference to its result. */
  Expression addCall(
      FunctionCall call, WindowSpecification over, Call resolved, @Nullable Expression filter) {
    checkCall(call, resolved);
    WindowSpecification window = mergeBaseWindow(over);
    WindowUse.Definition definition =
        new WindowUse.Definition(
            window.partitionBy().stream()
                .flatMap(key -> key.getFields().stream())
                .map(expressions::analyzeValue)
                .toList(),
            window.orderBy().stream()
                .map(
                    item ->
                        Ordering.createForItem(item, expressions.analyzeValue(item.expression())))
                .toList());
    FrameUnit unit = FrameUnit.RANGE;
    WindowUse.Bound start = new WindowUse.Bound(BoundKind.UNBOUNDED_PRECEDING, null);
    WindowUse.Bound end = new WindowUse.Bound(BoundKind.CURRENT_ROW, null);
    Frame frame = window.frame();
    if (frame != null) {
      unit = frame.unit();
      if (unit == FrameUnit.GROUPS && window.orderBy().isEmpty()) {
        throw createWindowError("GROUPS mode requires an ORDER BY clause", window);
      }
      start = analyzeBound(frame.start(), true, unit, window);
      end = analyzeBound(frame.end(), false, unit, window);
      if (unit == FrameUnit.RANGE && (start.operand() != null || end.operand() != null)) {
        Ordering key = definition.orderBy().getFirst().mapExpression(rangeBounds::widenKey);
        definition = new WindowUse.Definition(definition.partitionBy(), List.of(key));
      }
    }
    WindowUse use =
        new WindowUse(
            resolved.function(), resolved.arguments(), filter, definition, unit, start, end);
    Column output = scope.getContext().createColumn(call.name(), resolved.type());
    return scope
        .level()
        .addUse(
            use,
            Origin.WINDOW,
            output,
            Trees.isVolatile(resolved) || (filter != null && Trees.isVolatile(filter)),
            call.position());
  }

  private void checkCall(FunctionCall call, Call resolved) {
    if (!scope.clause().allowsWindows()) {
      throw createError(
          SqlState.WINDOWING_ERROR,
          "window functions are not allowed in " + scope.clause().getDescription(),
          call.position());
    }
    if (call.isDistinct() || !call.orderBy().isEmpty()) {
      throw AnalysisErrors.createUnsupported(
          "DISTINCT or ORDER BY in the arguments of a window function", call.position());
    }
    if (call.filter() != null && resolved.function().kind() == FunctionSignature.Kind.WINDOW) {
      throw AnalysisErrors.createUnsupported(
          "FILTER on a non-aggregate window function", call.position());
    }
    QueryLevel level = scope.level();
    level.rejectOrigin(
        resolved.arguments(),
        Origin.WINDOW,
        SqlState.WINDOWING_ERROR,
        "window function calls cannot be nested");
    level.rejectOrigin(
        resolved.arguments(),
        Origin.SET_RETURNING,
        SqlState.FEATURE_NOT_SUPPORTED,
        "window function calls cannot contain set-returning function calls");
  }

  private WindowUse.Bound analyzeBound(
      FrameBound bound, boolean isStart, FrameUnit unit, WindowSpecification window) {
    BoundKind kind = bound.kind();
    if (bound.offset() == null) {
      return new WindowUse.Bound(kind, null);
    }
    Operand offset = expressions.analyzeOperand(bound.offset());
    for (Origin origin : Origin.values()) {
      scope
          .level()
          .rejectOrigin(
              List.of(offset.expression()),
              origin,
              SqlState.INVALID_COLUMN_REFERENCE,
              "argument of " + unit + " must not contain variables");
    }
    if (Expressions.isVolatile(offset.expression())) {
      throw AnalysisErrors.createUnsupported("a volatile frame offset", offset.position());
    }
    if (unit != FrameUnit.RANGE) {
      return new WindowUse.Bound(
          kind, coercer.coerceArgument(offset, DataType.BIGINT, unit.name()));
    }
    if (window.orderBy().size() != 1) {
      throw createWindowError(
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column", window);
    }
    SortItem key = window.orderBy().getFirst();
    boolean subtracts = (kind == BoundKind.PRECEDING) != key.isDescending();
    return new WindowUse.Bound(
        kind,
        rangeBounds.shiftKey(
            expressions.analyzeValue(key.expression()),
            offset,
            subtracts,
            isStart != key.isDescending()));
  }
}
