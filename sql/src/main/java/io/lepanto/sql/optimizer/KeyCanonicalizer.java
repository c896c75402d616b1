package io.lepanto.sql.optimizer;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.RecursiveUnion;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds the key columns of one operator to its input. Equal intervals such as '1 day' and '24 hours'
 * differ in their bytes, so their key is a normalized copy.
 */
final class KeyCanonicalizer {
  private final PlanningContext context;
  private final Map<Column, Expression> definitions = new LinkedHashMap<>();

  KeyCanonicalizer(PlanningContext context) {
    this.context = context;
  }

  /** Returns a column whose bytes are equal for equal values of {@code value}. */
  Column defineKey(Expression value) {
    Expression definition = normalizeValue(value);
    if (definition instanceof ColumnReference reference) {
      return reference.column();
    }
    Column key = context.createColumn("key", definition.type());
    definitions.put(key, definition);
    return key;
  }

  private Expression normalizeValue(Expression value) {
    DataType type = value.type();
    if (KeyTypes.isCanonical(type)) {
      return value;
    }
    return switch (type.kind()) {
      case INTERVAL -> callFunction("justify_interval", value);
      case JSONB -> callFunction("lepanto_jsonb_key", value);
      case CHAR -> new Expression.Cast(value, DataType.of(TypeKind.CHAR), false);
      default ->
          throw DatabaseException.createUnsupported("grouping, sorting or joining on type " + type);
    };
  }

  private Expression callFunction(String name, Expression argument) {
    FunctionSignature function = context.getFunction(name, List.of(argument.type()));
    return new Call(function, List.of(argument), function.resultType());
  }

  PlanNode appendKeys(PlanNode input) {
    return Plans.appendColumns(input, definitions);
  }

  /** Makes a sort, window or aggregation use canonical keys. It may gain outputs. */
  PlanNode rewriteNode(PlanNode node) {
    return switch (node) {
      case Sort sort -> {
        List<SortKey> keys = defineSortKeys(sort.keys());
        yield new Sort(appendKeys(sort.input()), keys);
      }
      case Window window -> {
        window.calls().forEach(call -> checkComparable(call.function(), call.output()));
        List<Column> partitionBy = defineKeys(window.partitionBy());
        List<SortKey> orderBy = defineSortKeys(window.orderBy());
        yield new Window(appendKeys(window.input()), partitionBy, orderBy, window.calls());
      }
      case RecursiveUnion union ->
          new RecursiveUnion(
              union.cteId(),
              union.initial(),
              union.step(),
              union.columns(),
              union.distinctKeys().stream().map(this::normalizeValue).toList());
      case Aggregate aggregate -> rewriteAggregate(aggregate);
      // The executor selects the top rows only for a limit that is directly above its sort.
      case Limit limit
          when limit.input() instanceof Project project
              && Plans.isPassThrough(project)
              && project.input() instanceof Sort sort ->
          PlanTrees.replaceInput(limit, sort);
      default -> node;
    };
  }

  private List<Column> defineKeys(List<Column> columns) {
    return Expressions.createReferences(columns).stream().map(this::defineKey).toList();
  }

  private List<SortKey> defineSortKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> key.withColumn(defineKey(new ColumnReference(key.column()))))
        .toList();
  }

  private AggregateCall rewriteCall(AggregateCall call) {
    checkComparable(call.function(), call.output());
    return call.withOrderBy(defineSortKeys(call.orderBy()));
  }

  /**
   * Minimum and maximum compare bytes. Those of an interval start with its span, so they suffice.
   */
  private static void checkComparable(FunctionSignature function, Column output) {
    DataType type = output.type();
    if (!List.of("min", "max").contains(function.name())) {
      return;
    } else if (type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB) {
      throw new DatabaseException(
          SqlState.UNDEFINED_FUNCTION,
          "function %s(%s) does not exist".formatted(function.name(), type));
    } else if (type.elementType() != null && !KeyTypes.isCanonical(type)) {
      throw DatabaseException.createUnsupported(function.name() + " of type " + type);
    }
  }

  private PlanNode rewriteAggregate(Aggregate aggregate) {
    List<Column> keys = defineKeys(aggregate.groupColumns());
    List<AggregateCall> calls = new ArrayList<>();
    aggregate.aggregates().forEach(call -> calls.add(rewriteCall(call)));
    Map<Column, Expression> representatives = new LinkedHashMap<>();
    for (Column column : aggregate.groupColumns()) {
      if (!keys.contains(column)) {
        calls.add(context.createAggregate("any_value", List.of(column), null));
        representatives.put(column, new ColumnReference(calls.getLast().output()));
      }
    }
    return Plans.appendColumns(
        new Aggregate(appendKeys(aggregate.input()), keys, List.copyOf(calls)), representatives);
  }
}
