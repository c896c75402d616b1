package io.lepanto.operator.expression;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.Casts;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives from a scan's filter the values that each column can have in a matching row.
 *
 * <p>It understands comparisons, IN and ANY between a column and values that are fixed for the
 * statement, IS NULL and boolean columns, under AND, OR and NOT. The ranges of a column are
 * ascending and disjoint. An instance belongs to one thread.
 */
public final class ScanConstraints {
  /** Yields the value sets of some columns, by index. Other columns are unconstrained. */
  @FunctionalInterface
  private interface Derivation {
    Map<Integer, ValueSet> derive(StatementContext context);
  }

  @FunctionalInterface
  private interface ColumnDerivation {
    ValueSet derive(StatementContext context);
  }

  private static final Derivation UNCONSTRAINED = _ -> Map.of();

  private final List<Column> columns;
  private final Derivation root;

  private ScanConstraints(List<Column> columns, @Nullable Expression filter) {
    this.columns = columns;
    root = filter == null ? UNCONSTRAINED : compileCondition(filter, true);
  }

  /** Analyzes a filter over {@code columns}, by whose indexes the constraints name them. */
  public static ScanConstraints compile(List<Column> columns, @Nullable Expression filter) {
    return new ScanConstraints(columns, filter);
  }

  /** Analyzes {@code scan} once, for any number of statements. */
  public static ScanConstraints compile(PlanNode.Scan scan) {
    return compile(scan.tableColumns(), scan.filter());
  }

  /** Returns a constraint that every row which passes the filter of {@code scan} satisfies. */
  public static ScanConstraint derive(PlanNode.Scan scan, StatementContext context) {
    return compile(scan).derive(context);
  }

  /** Returns a constraint that every row which passes the filter satisfies. */
  public ScanConstraint derive(StatementContext context) {
    List<ColumnConstraint> constraints = new ArrayList<>();
    root.derive(context)
        .forEach(
            (index, set) ->
                constraints.add(new ColumnConstraint(index, set.ranges(), set.hasNull())));
    return new ScanConstraint(constraints);
  }

  /** Compiles the constraint of the rows in which {@code condition} is {@code expected}. */
  private Derivation compileCondition(Expression condition, boolean expected) {
    return switch (condition) {
      case Expression.Not not -> compileCondition(not.operand(), !expected);
      case Expression.And and -> compileJunction(and.operands(), expected, expected);
      case Expression.Or or -> compileJunction(or.operands(), expected, !expected);
      case Expression.IsNull isNull ->
          constrainColumn(isNull.operand(), _ -> expected ? ValueSet.NULL : ValueSet.NOT_NULL);
      case Expression.ColumnReference _ ->
          constrainColumn(condition, _ -> ValueSet.createPoints(List.of(expected ? 1L : 0L)));
      case Expression.Comparison(var operator, var left, var right) ->
          findColumn(left) >= 0
              ? compileComparison(left, operator, right, expected)
              : compileComparison(right, Comparisons.mirror(operator), left, expected);
      case Expression.InList inList when expected -> compileInList(inList);
      case Expression.ArrayAny any
          when expected && any.operator() == Expression.ComparisonOperator.EQUAL ->
          compileArrayAny(any);
      default -> UNCONSTRAINED;
    };
  }

  private Derivation compileJunction(
      List<Expression> operands, boolean expected, boolean needsAll) {
    List<Derivation> derivations =
        operands.stream().map(operand -> compileCondition(operand, expected)).toList();
    return context -> {
      Map<Integer, List<ValueSet>> setsByColumn = new TreeMap<>();
      for (Derivation derivation : derivations) {
        derivation
            .derive(context)
            .forEach(
                (index, set) ->
                    setsByColumn.computeIfAbsent(index, _ -> new ArrayList<>()).add(set));
      }
      Map<Integer, ValueSet> result = new TreeMap<>();
      setsByColumn.forEach(
          (index, sets) -> {
            if (needsAll) {
              result.put(index, sets.stream().reduce(ValueSet::intersect).orElseThrow());
            } else if (sets.size() == derivations.size()) {
              result.put(index, ValueSet.createUnion(sets));
            }
          });
      return result;
    };
  }

  private Derivation compileComparison(
      Expression column,
      Expression.ComparisonOperator operator,
      Expression bound,
      boolean expected) {
    if (!(compileOperand(bound) instanceof ScalarNode scalar)) {
      return UNCONSTRAINED;
    }
    return constrainColumn(
        column, context -> ValueSet.createComparison(operator, scalar.getValue(context), expected));
  }

  private Derivation compileInList(Expression.InList inList) {
    List<Node> candidates = inList.candidates().stream().map(this::compileOperand).toList();
    if (!candidates.stream().allMatch(ScalarNode.class::isInstance)) {
      return UNCONSTRAINED;
    }
    return constrainColumn(
        inList.operand(),
        context -> ValueSet.createPoints(ScalarNode.getValues(candidates, context)));
  }

  private Derivation compileArrayAny(Expression.ArrayAny any) {
    if (!(compileOperand(any.array()) instanceof ScalarNode scalar)) {
      return UNCONSTRAINED;
    }
    return constrainColumn(
        any.operand(),
        context ->
            scalar.getValue(context) instanceof ByteString array
                ? ValueSet.createPoints(ArrayValues.decode(array))
                : ValueSet.EMPTY);
  }

  private Node compileOperand(Expression operand) {
    return new ExpressionCompiler(columns).compile(operand);
  }

  private Derivation constrainColumn(Expression column, ColumnDerivation values) {
    int columnIndex = findColumn(column);
    if (columnIndex < 0) {
      return UNCONSTRAINED;
    }
    return context -> {
      try {
        return Map.of(columnIndex, values.derive(context));
      } catch (DatabaseException _) {
        // The filter reports the error if a row reaches the operand that causes it.
        return Map.of();
      }
    };
  }

  /** Returns the index of the column that {@code expression} yields unchanged, or -1. */
  private int findColumn(Expression expression) {
    return Casts.removeIdentityCasts(expression) instanceof Expression.ColumnReference reference
            && KeyTypes.isCanonical(reference.type())
        ? columns.indexOf(reference.column())
        : -1;
  }
}
