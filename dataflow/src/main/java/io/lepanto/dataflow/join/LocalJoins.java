package io.lepanto.dataflow.join;

import io.lepanto.common.table.ScanConstraint;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.expression.RowFilter;
import io.lepanto.operator.expression.ScanConstraints;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.join.HashJoin;
import io.lepanto.operator.join.JoinSpecification;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the joins within one node of which a distributed join consists, and owns their buffers. */
final class LocalJoins {
  /** The sides change roles if the probe side is lighter by this factor. */
  static final int SWAP_RATIO = 2;

  private final TaskState task;
  private final Queue<RowBuffer> buffers = new ConcurrentLinkedQueue<>();

  LocalJoins(TaskState task) {
    this.task = task;
  }

  /** Returns the rows of all {@code sources}, one after the other. */
  static RowSource concatenate(List<RowSource> sources) {
    return consumers -> sources.forEach(source -> source.produce(consumers));
  }

  /** Returns an empty buffer that lasts until {@link #closeBuffers}. */
  RowBuffer createBuffer(List<Column> columns) {
    return addBuffer(new RowBuffer(task.getContext(), Columns.getRepresentations(columns)));
  }

  /** Takes ownership of {@code buffer}, and returns it. */
  RowBuffer addBuffer(RowBuffer buffer) {
    buffers.add(buffer);
    return buffer;
  }

  /** Consumes {@code rows} into a new buffer. */
  RowBuffer bufferRows(List<Column> columns, RowSource rows) {
    RowBuffer buffer = createBuffer(columns);
    rows.produce(buffer::createWriter);
    return buffer;
  }

  /** Returns the rows of {@code input} as a buffer, which they may be already. */
  RowBuffer ensureBuffered(JoinInput input) {
    return input.rows() instanceof RowBuffer buffer
        ? buffer
        : bufferRows(input.columns(), input.rows());
  }

  void closeBuffers() {
    buffers.forEach(RowBuffer::close);
  }

  /** Returns a join of {@code right} with any number of inputs that have {@code leftColumns}. */
  HashJoin.Reusable createReusableJoin(
      JoinCriteria criteria, List<Column> leftColumns, JoinInput right, List<Column> outputs) {
    return new HashJoin.Reusable(
        task.getContext(),
        specify(criteria, leftColumns, right.columns(), outputs),
        ensureBuffered(right));
  }

  /** Returns the lazily evaluated join, whose hash table holds the lighter input if it can. */
  RowSource joinRows(JoinCriteria criteria, JoinInput left, JoinInput right, List<Column> outputs) {
    if (criteria.canSwapSides() && left.weight() * SWAP_RATIO < right.weight()) {
      return joinRows(criteria.swapSides(), right, left, outputs);
    }
    JoinSpecification specification = specify(criteria, left.columns(), right.columns(), outputs);
    return consumers ->
        HashJoin.join(task.getContext(), specification, ensureBuffered(right), left.rows())
            .produce(consumers);
  }

  JoinSpecification specify(
      JoinCriteria criteria, List<Column> left, List<Column> right, List<Column> outputs) {
    List<Column> combinedColumns = new ArrayList<>(left);
    combinedColumns.addAll(right);
    if (criteria.mark() != null) {
      combinedColumns.add(criteria.mark());
    }
    List<JoinSpecification.Key> keys =
        criteria.keys().stream()
            .map(
                key ->
                    new JoinSpecification.Key(
                        Columns.findIndex(left, key.left()),
                        Columns.findIndex(right, key.right()),
                        key.nullsAreEqual()))
            .toList();
    Expression condition = criteria.condition();
    return new JoinSpecification(
        criteria.type(),
        Columns.getRepresentations(left),
        keys,
        condition == null ? null : specifyCondition(condition, left, combinedColumns),
        Columns.findIndexes(combinedColumns, outputs));
  }

  private JoinSpecification.Condition specifyCondition(
      Expression condition, List<Column> left, List<Column> combinedColumns) {
    List<Column> usedColumns = Expressions.listColumns(List.of(condition));
    StatementContext statement = task.getStatementContext();
    return new JoinSpecification.Condition(
        Columns.findIndexes(combinedColumns, usedColumns),
        () -> {
          RowFilter filter = RowFilter.compile(condition, usedColumns);
          return (batch, selection) -> filter.selectRows(batch, statement, selection);
        },
        () -> compileConstraints(condition, usedColumns, left, statement));
  }

  /** Treats {@code condition} as a filter on the probe side, whose build columns are parameters. */
  private static Function<List<@Nullable Object>, ScanConstraint> compileConstraints(
      Expression condition,
      List<Column> usedColumns,
      List<Column> probeColumns,
      StatementContext statement) {
    Map<Column, Expression> parameters = new HashMap<>();
    for (Column column : usedColumns) {
      parameters.put(
          column,
          new Expression.Parameter(
              statement.parameters().size() + parameters.size(), column.type()));
    }
    probeColumns.forEach(parameters::remove);
    ScanConstraints constraints =
        ScanConstraints.compile(
            usedColumns,
            Expressions.isVolatile(condition)
                ? null
                : Expressions.substituteColumns(condition, parameters));
    return (List<@Nullable Object> buildValues) -> {
      List<@Nullable Object> values = new ArrayList<>(statement.parameters());
      values.addAll(buildValues);
      return constraints.derive(
          new StatementContext(
              values,
              statement.transactionTimestamp(),
              statement.statementTimestamp(),
              statement.timeZone(),
              statement.fragmentCount(),
              statement.settings()));
    };
  }
}
