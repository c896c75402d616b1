package io.lepanto.dataflow.join;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.Distribution.Layout;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.exchange.RowRouter;
import io.lepanto.dataflow.exchange.SliceRouter;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.hash.WordIndex;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One input of a {@link RepartitionedJoin}. Its rows start as cold ones, which are on the owners of
 * their keys, and diverted ones. Once the hot keys are known, their rows are set apart.
 */
final class PartitionedSide {
  /** The classes of rows, as destinations of a {@link Classifier}. */
  private static final int COLD = 0;

  private static final int STAYING = 1;
  private static final int BROADCAST = 2;

  /** A hot key with a NULL that equals nothing. It joins the cold rows wherever it is. */
  private static final int UNMATCHABLE = 3;

  private static final int CLASS_COUNT = 4;

  private final TaskState task;
  private final LocalJoins joins;
  private final List<Column> columns;
  private final Layout layout;
  private final int[] keyColumns;
  private final int[] strictKeyColumns;
  private final RowBuffer stayingRows;
  private final RowBuffer broadcastRows;
  private JoinInput coldRows;
  private @Nullable HotRowDiverter diverter;

  /** Creates the side whose column of each of {@code keys} is the one that {@code side} gives. */
  PartitionedSide(
      TaskState task,
      LocalJoins joins,
      JoinInput input,
      List<JoinKey> keys,
      Function<JoinKey, Column> side,
      Layout layout) {
    this.layout = layout;
    this.task = task;
    this.joins = joins;
    columns = input.columns();
    coldRows = input;
    keyColumns = Columns.findIndexes(columns, keys.stream().map(side).toList());
    strictKeyColumns =
        Columns.findIndexes(
            columns, keys.stream().filter(key -> !key.nullsAreEqual()).map(side).toList());
    stayingRows = joins.createBuffer(columns);
    broadcastRows = joins.createBuffer(columns);
  }

  JoinInput getColdRows() {
    return coldRows;
  }

  /** Returns the hot rows that are joined on this node. */
  JoinInput getStayingRows() {
    return JoinInput.of(columns, stayingRows);
  }

  /** Returns this node's share of the partners of the other side's staying rows. */
  JoinInput getBroadcastRows() {
    return JoinInput.of(columns, broadcastRows);
  }

  /** Returns whether the cold rows of the key with {@code hash} belong on this node. */
  boolean ownsHash(long hash) {
    return SliceRouter.findDestination(task.getRedistributor().getOwners(layout), hash)
        == task.getNodeId();
  }

  boolean divertsRows() {
    return diverter != null;
  }

  KeyCounts getCounts() {
    return diverter == null ? KeyCounts.NONE : diverter.getCounts();
  }

  /** Returns the rows of a key among the counts of all nodes, or 0 if it is not hot. */
  long countHotRows(KeyCounts total, long hash) {
    return diverter == null ? 0 : total.getCountIfAtLeast(hash, diverter.getMinHotRowCount(total));
  }

  /** Sends the rows to the owners of their keys, except hot ones if asked. It is collective. */
  void repartitionRows(boolean divertsHotRows) {
    RowSource original = coldRows.rows();
    RowSource sentRows = original;
    if (divertsHotRows) {
      diverter = new HotRowDiverter(task, keyColumns, joins.createBuffer(columns));
      sentRows = diverter.divertRows(original);
    }
    coldRows = JoinInput.of(columns, sendToOwners(sentRows, joins.createBuffer(columns)));
    if (original instanceof RowBuffer buffer) {
      buffer.close();
    }
  }

  /**
   * Sets apart the hot rows that reached this node before their senders noticed the key.
   *
   * @param stays for each of {@code hotKeys}, whether this side's rows stay or are broadcast
   * @param leavesCopies whether the cold rows keep them too
   */
  void extractHotRows(KeyHashSet hotKeys, boolean[] stays, boolean leavesCopies) {
    RowBuffer rows = joins.ensureBuffered(coldRows);
    BatchConsumer none = DiscardingConsumer.INSTANCE;
    Supplier<RowRouter> routers = () -> new Classifier(hotKeys, stays, COLD);
    rows.produce(
        () ->
            createSplitter(
                routers.get(), none, stayingRows.createWriter(), broadcastRows.createWriter()));
    coldRows = JoinInput.of(columns, rows);
    if (!leavesCopies) {
      coldRows =
          coldRows.withSubset(
              rows.addOperator(downstream -> createSplitter(routers.get(), downstream)));
    }
  }

  /** Sets apart the diverted rows that are hot, and repartitions the others. It is collective. */
  void placeDivertedRows(KeyHashSet hotKeys, boolean[] stays) {
    RowBuffer divertedRows = Objects.requireNonNull(diverter).getDivertedRows();
    RowBuffer lateRows = joins.createBuffer(columns);
    sendToOwners(
        divertedRows.addOperator(
            downstream ->
                createSplitter(
                    new Classifier(hotKeys, stays, UNMATCHABLE),
                    downstream,
                    stayingRows.createWriter(),
                    broadcastRows.createWriter(),
                    lateRows.createWriter())),
        lateRows);
    divertedRows.close();
    coldRows = coldRows.appendRows(lateRows);
  }

  private RowBuffer sendToOwners(RowSource rows, RowBuffer target) {
    return task.getRedistributor()
        .repartition(
            new Exchange.Input(coldRows.getRepresentations(), rows),
            keyColumns,
            layout,
            source -> {
              source.produce(target::createWriter);
              return target;
            });
  }

  /** The {@code targets} are those of the first classes, and other rows are dropped. */
  private RowSplitter createSplitter(RowRouter router, BatchConsumer... targets) {
    return new RowSplitter(router, Columns.getRepresentations(columns), List.of(targets));
  }

  private final class Classifier extends RowRouter {
    private final KeyHashSet.Finder finder = new KeyHashSet.Finder(keyColumns);
    private final KeyHashSet hotKeys;
    private final int unmatchableClass;

    /** By position in {@code hotKeys} plus one, so that other keys are at 0. */
    private final int[] classes;

    Classifier(KeyHashSet hotKeys, boolean[] stays, int unmatchableClass) {
      super(CLASS_COUNT);
      this.hotKeys = hotKeys;
      this.unmatchableClass = unmatchableClass;
      classes = new int[stays.length + 1];
      Arrays.setAll(classes, index -> index == 0 ? COLD : stays[index - 1] ? STAYING : BROADCAST);
    }

    @Override
    protected void assignDestinations(RowBatch batch, int[] rowClasses) {
      finder.findRows(hotKeys, batch, rowClasses);
      for (int row = 0; row < batch.getRowCount(); row++) {
        rowClasses[row] = classes[rowClasses[row] - WordIndex.ABSENT];
      }
      for (int columnIndex : strictKeyColumns) {
        ColumnVector column = batch.getColumn(columnIndex);
        for (int row = 0; column.mayHaveNulls() && row < batch.getRowCount(); row++) {
          if (column.isNull(row) && rowClasses[row] != COLD) {
            rowClasses[row] = unmatchableClass;
          }
        }
      }
    }
  }
}
