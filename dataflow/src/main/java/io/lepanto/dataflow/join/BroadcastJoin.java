package io.lepanto.dataflow.join;

import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.exchange.RowRouter;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.Batches;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.expression.Projection;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Joins left rows where they are with right rows that it sends to every node, for any join type.
 * Its methods are collective.
 *
 * <p>Whether a right row has a match is known to no single node. If the result depends on that, the
 * right rows are numbered first. Each node sends the numbers of those that it matched back to their
 * origin, which alone reports them as matched or unmatched.
 */
final class BroadcastJoin {
  /** Plans use only non-negative column ids. */
  private static final Column ROW_NUMBER = new Column(-1, "row_number", DataType.BIGINT);

  private static final Column MATCHED_NUMBER = new Column(-2, "matched_number", DataType.BIGINT);

  /** A row's number has the id of its origin above this many bits. */
  private static final int ORIGIN_SHIFT = 40;

  private final TaskState task;
  private final LocalJoins joins;

  BroadcastJoin(TaskState task, LocalJoins joins) {
    this.task = task;
    this.joins = joins;
  }

  /** Returns the join; {@code rightShare} is the part of the right rows that this node has. */
  RowSource joinRows(
      JoinCriteria criteria, JoinInput left, JoinInput rightShare, List<Column> outputs) {
    if (!criteria.type().tracksRightMatches()) {
      return joins.joinRows(criteria, left, broadcastRows(rightShare), outputs);
    }
    JoinInput ownRows = numberRows(rightShare);
    JoinInput right = broadcastRows(ownRows);
    if (!criteria.isRightOuter()) {
      return selectOwnRows(criteria.type(), findMatches(criteria, left, right), ownRows, outputs);
    }
    JoinInput replayableLeft = JoinInput.of(left.columns(), joins.ensureBuffered(left));
    JoinInput matches = findMatches(criteria, replayableLeft, right);
    JoinType pairType = criteria.type() == JoinType.FULL ? JoinType.LEFT : JoinType.INNER;
    RowSource unmatchedRows =
        selectOwnRows(JoinType.RIGHT_ANTI, matches, ownRows, rightShare.columns());
    return LocalJoins.concatenate(
        List.of(
            joins.joinRows(criteria.withType(pairType), replayableLeft, right, outputs),
            extendWithNulls(rightShare.columns(), unmatchedRows, outputs)));
  }

  private JoinInput broadcastRows(JoinInput share) {
    Exchange exchange = task.getExchange();
    RowBuffer rows = joins.ensureBuffered(share);
    return JoinInput.of(
        share.columns(),
        exchange.broadcast(
            rows,
            exchange.measureRows(rows, true),
            source -> joins.bufferRows(share.columns(), source)));
  }

  private JoinInput numberRows(JoinInput share) {
    AtomicLong nextNumber = new AtomicLong((long) task.getNodeId() << ORIGIN_SHIFT);
    RowSource numberedRows =
        new DistributedRows(share.columns(), share.rows(), Fixed.ARBITRARY)
            .mapBatches(
                () -> {
                  LongVector numbers = new LongVector();
                  return batch -> {
                    long firstNumber = nextNumber.getAndAdd(batch.getRowCount());
                    numbers.reset(batch.getRowCount());
                    Arrays.setAll(numbers.getValues(), row -> firstNumber + row);
                    return Batches.appendColumns(batch, List.of(numbers));
                  };
                });
    List<Column> columns = Stream.concat(share.columns().stream(), Stream.of(ROW_NUMBER)).toList();
    return JoinInput.of(columns, joins.bufferRows(columns, numberedRows));
  }

  /** Returns the numbers of this node's right rows, each once for every node that matched it. */
  private JoinInput findMatches(JoinCriteria criteria, JoinInput left, JoinInput right) {
    List<Column> columns = List.of(MATCHED_NUMBER);
    RowSource numbers =
        joins.joinRows(criteria.withType(JoinType.RIGHT_SEMI), left, right, List.of(ROW_NUMBER));
    return JoinInput.of(
        columns,
        task.getExchange()
            .route(
                new Exchange.Input(Columns.getRepresentations(columns), numbers),
                () -> new OriginRouter(task.getAssignment().getFragmentCount()),
                source -> joins.bufferRows(columns, source)));
  }

  private RowSource selectOwnRows(
      JoinType type, JoinInput matches, JoinInput ownRows, List<Column> outputs) {
    List<JoinKey> keys = List.of(new JoinKey(MATCHED_NUMBER, ROW_NUMBER, false));
    return joins.joinRows(new JoinCriteria(type, keys, null, null), matches, ownRows, outputs);
  }

  /** Returns {@code rows} with the columns {@code outputs}, of which those it lacks are NULL. */
  private RowSource extendWithNulls(List<Column> columns, RowSource rows, List<Column> outputs) {
    List<Expression> expressions =
        outputs.stream()
            .<Expression>map(
                output ->
                    columns.stream().anyMatch(column -> column.id() == output.id())
                        ? new ColumnReference(output)
                        : new Expression.Constant(output.type(), null))
            .toList();
    StatementContext statement = task.getStatementContext();
    return new DistributedRows(columns, rows, Fixed.ARBITRARY)
        .mapBatches(
            () -> {
              Projection projection = Projection.compile(expressions, columns);
              return batch -> projection.project(batch, statement);
            });
  }

  /** Sends a row number to the node that assigned it. */
  private static final class OriginRouter extends RowRouter {
    OriginRouter(int nodeCount) {
      super(nodeCount);
    }

    @Override
    protected void assignDestinations(RowBatch batch, int[] rowDestinations) {
      long[] numbers = ((LongVector) batch.getColumn(0)).getValues();
      for (int row = 0; row < batch.getRowCount(); row++) {
        rowDestinations[row] = (int) (numbers[row] >>> ORIGIN_SHIFT);
      }
    }
  }
}
