package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.QueryLevel;
import io.lepanto.sql.analyzer.scope.QueryLevel.AggregateUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.GroupingUse;
import io.lepanto.sql.analyzer.scope.QueryLevel.Origin;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.analyzer.typing.OverloadResolver.Overload;
import io.lepanto.sql.analyzer.typing.TypeResolver;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.ValueExpression.RowConstructor;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.function.FunctionSignature.Kind;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Analyzes function calls, and registers those that are not scalar with their query level. */
public final class FunctionAnalyzer {
  private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

  private final Scope scope;
  private final ExpressionAnalyzer expressions;
  private final AnalysisContext context;
  private final Coercer coercer;

  public FunctionAnalyzer(Scope scope, ExpressionAnalyzer expressions) {
    this.scope = scope;
    this.expressions = expressions;
    context = scope.getContext();
    coercer = context.getCoercer();
  }

  /** Chooses the overload of a function or operator, and casts {@code operands} for it. */
  Call resolveCall(String name, List<Operand> operands, int position) {
    Overload overload =
        context
            .getOverloads()
            .resolveOverload(name, operands.stream().map(Operand::getType).toList(), position);
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      DataType type = overload.argumentTypes().get(index);
      Operand operand = operands.get(index);
      arguments.add(
          TypeRules.isUnknown(type)
              ? coercer.resolveUnknown(operand)
              : coercer.coerce(operand, type));
    }
    return new Call(overload.signature(), List.copyOf(arguments), overload.resultType());
  }

  /** Like {@link #resolveCall}, for a call that the analyzer synthesizes. */
  Call createCall(String name, List<Expression> arguments, int position) {
    return resolveCall(
        name,
        arguments.stream().map(argument -> new Operand(argument, position)).toList(),
        position);
  }

  /** Returns a boolean expression whose evaluation fails with the given error. */
  public Expression createFailure(SqlState sqlState, String message) {
    Overload raiseError =
        context
            .getOverloads()
            .resolveOverload(
                "raise_error", List.of(DataType.TEXT, DataType.TEXT), AnalysisErrors.NO_POSITION);
    return Expressions.createFailure(raiseError.signature(), sqlState, message);
  }

  Expression analyzeCall(FunctionCall call) {
    if (call.isWithinGroup()) {
      return new PercentileAnalyzer(scope, expressions, this).analyzeCall(call);
    }
    JsonAnalyzer json = new JsonAnalyzer(scope, expressions, this);
    Expression translated = json.analyzeCall(call);
    if (translated != null) {
      return translated;
    }
    Expression special = analyzeSpecialForm(call);
    if (special != null) {
      rejectAggregateClauses(call);
      return special;
    }
    Call resolved = countsDistinctRows(call) ? resolveRowCount(call) : resolveArguments(call);
    return switch (resolved.function().kind()) {
      case SCALAR -> resolved;
      case TABLE -> json.selectOnlyField(call, addSetReturningCall(call, resolved));
      case AGGREGATE, WINDOW ->
          call.window() == null
              ? addAggregate(call, resolved)
              : new WindowAnalyzer(scope)
                  .addCall(call, call.window(), resolved, analyzeFilter(call));
    };
  }

  private static boolean countsDistinctRows(FunctionCall call) {
    return call.name().equals("count")
        && call.isDistinct()
        && call.arguments().size() == 1
        && call.arguments().getFirst() instanceof RowConstructor row
        && !row.fields().isEmpty();
  }

  /** Resolves {@code count(DISTINCT (a, b))} to {@code count(*)} with the fields as arguments. */
  private Call resolveRowCount(FunctionCall call) {
    Call count = createCall("count", List.of(), call.position());
    List<Expression> fields =
        call.arguments().getFirst().getFields().stream().map(expressions::analyzeValue).toList();
    return new Call(count.function(), fields, count.type());
  }

  /** Resolves a call without registering it, as a function in FROM requires. */
  Call resolveArguments(FunctionCall call) {
    boolean isStar =
        call.arguments().size() == 1
            && call.arguments().getFirst() instanceof Wildcard wildcard
            && wildcard.qualifier().isEmpty();
    List<Operand> operands = isStar ? List.of() : expressions.analyzeOperands(call.arguments());
    String name = call.name();
    if (name.equals("greatest") || name.equals("least")) {
      requireArguments(call, !operands.isEmpty());
      Coercer.chooseCommonType(operands, name.toUpperCase(Locale.ROOT));
    }
    String arrayFunction = ArrayExpansion.formatArrayFunction(name);
    Call resolved =
        context.getOverloads().hasFunction(arrayFunction)
            ? createCall(
                "unnest",
                List.of(resolveCall(arrayFunction, operands, call.position())),
                call.position())
            : resolveCall(
                name.equals("user") || name.equals("current_role") ? "current_user" : name,
                operands,
                call.position());
    Kind kind = resolved.function().kind();
    if (kind == Kind.AGGREGATE && call.arguments().isEmpty()) {
      throw createMisuseError(
          name + "(*) must be used to call a parameterless aggregate function", call);
    }
    if (kind == Kind.SCALAR || kind == Kind.TABLE) {
      rejectAggregateClauses(call);
      if (isStar) {
        throw createNonAggregateError(name + "(*)", call);
      }
    }
    return resolved;
  }

  /** Returns null unless {@code call} is syntax that only looks like a function call. */
  private @Nullable Expression analyzeSpecialForm(FunctionCall call) {
    List<ValueExpression> arguments = call.arguments();
    return switch (call.name()) {
      case "coalesce" -> {
        requireArguments(call, !arguments.isEmpty());
        List<Operand> operands = expressions.analyzeOperands(arguments);
        DataType type = Coercer.chooseCommonType(operands, "COALESCE");
        yield rejectSetReturningOperands(
            new Coalesce(coercer.coerceAll(operands, type), type), "COALESCE");
      }
      case "nullif" ->
          expressions.getSharedOperands().shareOperands(arguments, () -> analyzeNullIf(call));
      case "bit_count" ->
          arguments.size() == 1 && BitStringAnalyzer.isBitString(arguments.getFirst())
              ? new BitStringAnalyzer(expressions, this).countBits(arguments.getFirst())
              : null;
      case "nextval", "currval", "setval", "pg_sequence_last_value" ->
          new SequenceCalls(scope).analyzeCall(call);
      case "grouping" -> addGroupingCall(call);
      case ArrayExpansion.PAIR_FUNCTION -> {
        requireArguments(call, arguments.size() == 1);
        ArrayExpansion expansion =
            new ArrayExpansion(
                this, expressions.analyzeValue(arguments.getFirst()), call.position());
        yield expansion.createPair(addSetReturningCall(call, expansion.createIndexSeries()));
      }
      default -> {
        DataType type = TypeResolver.findBaseType(call.name());
        boolean isCast =
            type != null
                && arguments.size() == 1
                && !context.getOverloads().hasFunction(call.name());
        yield type != null && isCast
            ? coercer.castExplicitly(
                expressions.analyzeOperand(arguments.getFirst()), type, call.position())
            : null;
      }
    };
  }

  private static void requireArguments(FunctionCall call, boolean isValidCount) {
    if (!isValidCount) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "wrong number of arguments for %s: argumentCount=%d"
              .formatted(call.name(), call.arguments().size()),
          call.position());
    }
  }

  private Expression analyzeNullIf(FunctionCall call) {
    requireArguments(call, call.arguments().size() == 2);
    List<Operand> operands = expressions.analyzeOperands(call.arguments());
    Comparison equality =
        new ComparisonAnalyzer(scope, expressions)
            .compareOperands("=", operands.getFirst(), operands.getLast(), call.position());

    // The result has the type of the operator's left argument, and these have cross-type operators.
    DataType firstType = operands.getFirst().getType();
    boolean keepsType =
        firstType.kind() == TypeKind.REAL
            || firstType.containsPadding()
            || TypeRules.getCategory(firstType) == TypeRules.Category.DATETIME;
    DataType type = keepsType ? firstType : equality.left().type();
    Expression value =
        coercer.coerce(expressions.analyzeOperand(call.arguments().getFirst()), type);
    return Expressions.createChoice(equality, new Constant(type, null), value);
  }

  static void rejectAggregateClauses(FunctionCall call) {
    if (call.isDistinct()) {
      throw createNonAggregateError("DISTINCT", call);
    } else if (!call.orderBy().isEmpty()) {
      throw createNonAggregateError("ORDER BY", call);
    } else if (call.filter() != null) {
      throw createNonAggregateError("FILTER", call);
    } else if (call.window() != null) {
      throw createMisuseError(
          "OVER specified, but "
              + call.name()
              + " is not a window function nor an aggregate function",
          call);
    }
  }

  private static DatabaseException createNonAggregateError(String clause, FunctionCall call) {
    return createMisuseError(
        clause + " specified, but " + call.name() + " is not an aggregate function", call);
  }

  private static DatabaseException createMisuseError(String message, FunctionCall call) {
    return createError(SqlState.WRONG_OBJECT_TYPE, message, call.position());
  }

  @Nullable Expression analyzeFilter(FunctionCall call) {
    return call.filter() == null
        ? null
        : new ExpressionAnalyzer(scope.withClause(Clause.FILTER))
            .analyzeCondition(call.filter(), "FILTER");
  }

  private Expression addAggregate(FunctionCall call, Call resolved) {
    if (resolved.function().kind() == Kind.WINDOW) {
      throw createMisuseError("window function " + call.name() + " requires an OVER clause", call);
    }
    List<Expression> operands = new ArrayList<>(resolved.arguments());
    List<Ordering> orderBy = new ArrayList<>();
    for (SortItem item : call.orderBy()) {
      Expression key = expressions.analyzeValue(item.expression());
      if (call.isDistinct()) {
        key = findArgument(resolved, key, item);
      }
      orderBy.add(Ordering.createForItem(item, key));
      operands.add(key);
    }
    Expression filter = analyzeFilter(call);
    if (filter != null) {
      operands.add(filter);
    }
    AggregateUse use =
        new AggregateUse(
            resolved.function(), resolved.arguments(), call.isDistinct(), filter, orderBy);
    return findOwningLevel(operands, "aggregate functions", call.position())
        .addUse(
            use,
            Origin.AGGREGATE,
            context.createColumn(call.name(), resolved.type()),
            operands.stream().anyMatch(Trees::isVolatile),
            call.position());
  }

  private static Expression findArgument(Call call, Expression sortKey, SortItem item) {
    for (Expression argument : call.arguments()) {
      if (argument.equals(sortKey)
          || (argument instanceof Cast cast
              && !cast.isExplicit()
              && cast.operand().equals(sortKey))) {
        return argument;
      }
    }
    throw createError(
        SqlState.INVALID_COLUMN_REFERENCE,
        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list",
        AnalysisErrors.getStartPosition(item.expression()));
  }

  private Expression addGroupingCall(FunctionCall call) {
    int argumentCount = call.arguments().size();
    requireArguments(call, argumentCount > 0 && argumentCount <= MAX_GROUPING_ARGUMENT_COUNT);
    List<Expression> arguments = call.arguments().stream().map(expressions::analyzeValue).toList();
    return findOwningLevel(arguments, "grouping operations", call.position())
        .addUse(
            new GroupingUse(arguments),
            Origin.AGGREGATE,
            context.createColumn(call.name(), DataType.INTEGER),
            false,
            call.position());
  }

  /** An aggregate belongs to the innermost query that supplies one of its columns. */
  QueryLevel findOwningLevel(List<Expression> operands, String subject, int position) {
    List<ColumnReference> references = Trees.listReferences(operands);
    Scope owner = scope;
    for (Scope candidate = scope; candidate != null; candidate = candidate.parent()) {
      QueryLevel level = candidate.level();
      if (references.stream().anyMatch(reference -> level.getOrigin(reference.column()) != null)) {
        owner = candidate;
        break;
      }
    }
    if (!owner.clause().allowsAggregates()) {
      throw createError(
          SqlState.GROUPING_ERROR,
          subject + " are not allowed in " + owner.clause().getDescription(),
          position);
    }
    QueryLevel level = owner.level();
    level.rejectOrigin(
        operands,
        Origin.AGGREGATE,
        SqlState.GROUPING_ERROR,
        "aggregate function calls cannot be nested");
    level.rejectOrigin(
        operands,
        Origin.WINDOW,
        SqlState.GROUPING_ERROR,
        "aggregate function calls cannot contain window function calls");
    level.rejectOrigin(
        operands,
        Origin.SET_RETURNING,
        SqlState.FEATURE_NOT_SUPPORTED,
        "aggregate function calls cannot contain set-returning function calls");
    return level;
  }

  /**
   * Returns {@code conditional}, which could not keep a set-returning operand from expanding rows.
   */
  Expression rejectSetReturningOperands(Expression conditional, String construct) {
    if (scope.level().hasColumns(Origin.SET_RETURNING)) {
      scope
          .level()
          .rejectOrigin(
              List.of(conditional),
              Origin.SET_RETURNING,
              SqlState.FEATURE_NOT_SUPPORTED,
              "set-returning functions are not allowed in " + construct);
    }
    return conditional;
  }

  private Expression addSetReturningCall(FunctionCall call, Call resolved) {
    if (!scope.clause().allowsWindows() && scope.clause() != Clause.GROUP_BY) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          "set-returning functions are not allowed in " + scope.clause().getDescription(),
          call.position());
    }
    scope
        .level()
        .rejectOrigin(
            resolved.arguments(),
            Origin.SET_RETURNING,
            SqlState.FEATURE_NOT_SUPPORTED,
            "nested set-returning functions are not supported");
    Column output = context.createColumn(call.name(), resolved.type());
    Expression reference =
        scope.level().addUse(resolved, Origin.SET_RETURNING, output, false, call.position());
    Collection<Call> calls = scope.level().getUses(Call.class).values();
    if (calls.size() > 1 && !calls.stream().allMatch(ArrayExpansion::isUnnest)) {
      throw AnalysisErrors.createUnsupported(
          "combining set-returning functions other than unnest and generate_subscripts",
          call.position());
    }
    return reference;
  }
}
