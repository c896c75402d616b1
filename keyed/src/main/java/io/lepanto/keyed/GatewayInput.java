package io.lepanto.keyed;

import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Values;
import io.lepanto.operator.expression.RowEvaluator;
import io.lepanto.operator.function.Casts;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the gateway computes for a statement and routes to fragments: those of a VALUES
 * list, one for each candidate of an IN list or array, or else a single row. Volatile defaults are
 * computed here, so every copy of a row is equal and a generated key can be routed.
 *
 * <p>It is built by one thread, and may then be evaluated by any number.
 */
final class GatewayInput {
  private final List<Column> columns = new ArrayList<>(List.of(Program.ORDINAL));

  /** For each column after the ordinal, the evaluator of each row, or one for all rows. */
  private final List<List<RowEvaluator>> cells = new ArrayList<>();

  private final Set<List<Expression>> keyExpressions = new HashSet<>();
  private final List<RowEvaluator[]> distributionKeys = new ArrayList<>();
  private final List<Column> sequenceColumns = new ArrayList<>();
  private final int parameterCount;
  private int rowCount = 1;

  /** Yields the array whose distinct elements form the first column, if there is one. */
  private @Nullable RowEvaluator candidates;

  GatewayInput(int parameterCount) {
    this.parameterCount = parameterCount;
  }

  /** Returns an input that routes the rows of an earlier stage, and computes none. */
  static GatewayInput createForRows(int parameterCount, List<Column> rowColumns) {
    GatewayInput input = new GatewayInput(parameterCount);
    input.columns.addAll(rowColumns);
    return input;
  }

  boolean isSingleRow() {
    return rowCount == 1 && candidates == null;
  }

  List<Column> getColumns() {
    return columns;
  }

  /** Returns whether {@code expression} needs only bind parameters and the columns added so far. */
  boolean canEvaluate(Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference reference -> columns.contains(reference.column());
      case Expression.Parameter parameter -> parameter.index() < parameterCount;
      default -> ExpressionTrees.getOperands(expression).stream().allMatch(this::canEvaluate);
    };
  }

  void setRowCount(int rowCount) {
    this.rowCount = rowCount;
  }

  /** Adds a column with an expression for each row, or with one for all rows. */
  void addColumn(Column column, List<Expression> expressions) {
    if (expressions.stream()
        .anyMatch(value -> Expressions.callsFunction(value, SequenceCalls.NAMES::contains))) {
      sequenceColumns.add(column);
    }
    cells.add(expressions.stream().map(this::compileShared).toList());
    columns.add(column);
  }

  /** Makes {@code column}, the first to be added, hold each distinct value of a list or array. */
  void addCandidates(Column column, List<Expression> operands, boolean isArray) {
    List<RowEvaluator> evaluators = operands.stream().map(this::compileShared).toList();
    candidates =
        isArray
            ? evaluators.getFirst()
            : (List<@Nullable Object> row, StatementContext context) ->
                ArrayValues.encode(
                    evaluators.stream().map(operand -> operand.evaluate(row, context)).toList());
    cells.add(List.of((row, _) -> row.get(1)));
    columns.add(column);
  }

  /**
   * Requires that each row runs on the fragment of {@code key}, unless that cannot be evaluated.
   */
  boolean tryAddDistributionKey(List<Expression> key) {
    boolean isKnown = key.stream().allMatch(this::canEvaluate);
    if (isKnown && keyExpressions.add(key)) {
      distributionKeys.add(key.stream().map(this::compileShared).toArray(RowEvaluator[]::new));
    }
    return isKnown;
  }

  boolean hasDistributionKey() {
    return !distributionKeys.isEmpty();
  }

  /** Returns, for each column that uses a sequence, its value in each row. */
  Map<Column, List<@Nullable Object>> computeSequenceValues(StatementContext context) {
    Map<Column, List<@Nullable Object>> values = new HashMap<>(2);
    for (List<@Nullable Object> row : computeRows(context, Collections.emptyMap())) {
      for (Column column : sequenceColumns) {
        values
            .computeIfAbsent(column, _ -> new ArrayList<>(rowCount))
            .add(row.get(columns.indexOf(column)));
      }
    }
    return values;
  }

  /**
   * Returns rows with the columns of {@link #getColumns}, of which {@code sequenceValues} gives
   * some.
   */
  List<List<@Nullable Object>> computeRows(
      StatementContext context, Map<Column, List<@Nullable Object>> sequenceValues) {
    List<Object> values = candidates == null ? null : listCandidates(candidates, context);
    int count = values == null ? rowCount : values.size();
    List<List<@Nullable Object>> rows = new ArrayList<>(count);
    for (int ordinal = 0; ordinal < count; ordinal++) {
      List<@Nullable Object> row = Rows.createRow(columns.size(), ordinal);
      if (values != null) {
        row.set(1, values.get(ordinal));
      }
      for (int index = 0; index < cells.size(); index++) {
        List<RowEvaluator> cell = cells.get(index);
        if (context.sequences() != null || !sequenceColumns.contains(columns.get(index + 1))) {
          row.set(index + 1, cell.get(cell.size() == 1 ? 0 : ordinal).evaluate(row, context));
          continue;
        }
        List<@Nullable Object> fixedValues = sequenceValues.get(columns.get(index + 1));
        if (fixedValues == null || fixedValues.size() != count) {
          throw new WorkMeter.BudgetExceededException();
        }
        row.set(index + 1, fixedValues.get(ordinal));
      }
      rows.add(row);
    }
    return rows;
  }

  /**
   * Returns the fragment of the distribution keys of {@code row}, or -1 if they differ. No stored
   * row has a key with a NULL, so such a key counts only if there is no other.
   */
  int findFragment(List<@Nullable Object> row, StatementContext context) {
    int fragmentId = -1;
    int keyFragmentId = -1;
    for (RowEvaluator[] key : distributionKeys) {
      long hash = Hashing.SEED;
      boolean hasNull = false;
      for (RowEvaluator evaluator : key) {
        Object value = evaluator.evaluate(row, context);
        hash = Hashing.absorbValue(hash, value);
        hasNull |= value == null;
      }
      keyFragmentId = Partitioning.getFragment(hash, context.fragmentCount());
      if (!hasNull) {
        if (fragmentId >= 0 && keyFragmentId != fragmentId) {
          return -1;
        }
        fragmentId = keyFragmentId;
      }
    }
    return fragmentId >= 0 ? fragmentId : keyFragmentId;
  }

  private static List<Object> listCandidates(RowEvaluator array, StatementContext context) {
    Set<Object> values = new TreeSet<>(Values::compare);
    if (array.evaluate(List.of(), context) instanceof ByteString bytes) {
      ArrayValues.decode(bytes).stream().filter(Objects::nonNull).forEach(values::add);
    }
    return List.copyOf(values);
  }

  /** Compiles an evaluator that threads can share, which needs a lock only if it has buffers. */
  private RowEvaluator compileShared(Expression expression) {
    RowEvaluator evaluator = RowEvaluator.compile(expression, columns);
    if (ExpressionTrees.getOperands(Casts.removeIdentityCasts(expression)).isEmpty()
        && !(Casts.removeIdentityCasts(expression) instanceof Expression.Call)) {
      return evaluator;
    }
    return (List<@Nullable Object> row, StatementContext context) -> {
      synchronized (evaluator) {
        return evaluator.evaluate(row, context);
      }
    };
  }
}
