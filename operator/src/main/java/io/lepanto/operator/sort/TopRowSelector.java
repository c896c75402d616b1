package io.lepanto.operator.sort;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.memory.MemoryReservation;
import java.math.BigDecimal;
import java.util.List;

/**
 * Passes on the first rows of one driver in sort order. It keeps candidates until there are twice
 * as many as needed and then drops the later ones; the last survivor rejects most further rows.
 */
final class TopRowSelector extends ForwardingConsumer {
  private static final int MIN_SURPLUS_ROW_COUNT = 256;

  /** Candidates of this size need no grant. */
  private static final long MIN_GRANTED_BYTES = 1 << 20;

  private final OperatorContext context;
  private final List<SortColumn> ordering;
  private final RowComparator comparator;
  private final int topRowCount;
  private final MemoryReservation reservation;
  private RowBatch candidates;
  private RowBatch spare;
  private int[] selection = new int[0];
  private long reservedBytes;

  /** Whether {@code candidates} starts with {@code topRowCount} sorted rows. */
  private boolean hasThreshold;

  TopRowSelector(
      OperatorContext context,
      List<Representation> representations,
      List<SortColumn> ordering,
      int topRowCount,
      BatchConsumer downstream) {
    super(downstream);
    this.context = context;
    this.ordering = ordering;
    this.topRowCount = topRowCount;
    comparator = new RowComparator(ordering);
    reservation = context.getMemoryAccount().createReservation();
    candidates = RowBatch.create(representations);
    spare = RowBatch.create(representations);
  }

  @Override
  public void accept(RowBatch batch) {
    if (Batches.splitIfLarge(batch, this)) {
      return;
    }
    AllocationMeter.runUnmetered(() -> addCandidates(batch));
    if (candidates.getRowCount() >= topRowCount + Math.max(topRowCount, MIN_SURPLUS_ROW_COUNT)) {
      dropSurplusRows();
      hasThreshold = true;
    }
    // The spare batch may grow to the size of the candidates.
    long retainedBytes = 2 * Math.max(candidates.getRetainedBytes(), spare.getRetainedBytes());
    if (retainedBytes > reservedBytes) {
      reserveOrFlush(retainedBytes);
    }
  }

  @Override
  public void finish() {
    dropSurplusRows();
    downstream.accept(candidates);
    reservation.close();
    downstream.finish();
  }

  private void addCandidates(RowBatch batch) {
    if (hasThreshold) {
      selection = Batches.ensureLength(selection, batch.getRowCount());
      candidates.appendSelected(batch, selection, 0, selectBeforeThreshold(batch));
    } else {
      candidates.appendRange(batch, 0, batch.getRowCount());
    }
  }

  /** Without memory, the candidates go to the sort that follows, which can spill them. */
  private void reserveOrFlush(long retainedBytes) {
    if (retainedBytes <= MIN_GRANTED_BYTES) {
      reservation.forceReserve(retainedBytes - reservedBytes);
    } else if (!reservation.tryReserve(retainedBytes - reservedBytes)) {
      downstream.accept(candidates);
      candidates = RowBatch.create(candidates.getRepresentations());
      spare = RowBatch.create(spare.getRepresentations());
      hasThreshold = false;
      reservation.close();
      retainedBytes = 0;
    }
    reservedBytes = retainedBytes;
  }

  private int selectBeforeThreshold(RowBatch batch) {
    int count = selectByFirstKey(batch);
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      if (comparator.compareRows(batch, selection[index], candidates, topRowCount - 1) < 0) {
        selection[selectedCount++] = selection[index];
      }
    }
    return selectedCount;
  }

  /** Selects a superset of the rows before the threshold, with one primitive comparison each. */
  private int selectByFirstKey(RowBatch batch) {
    int rowCount = batch.getRowCount();
    int[] allRows = Batches.getIdentity(rowCount);
    SortColumn key = ordering.getFirst();
    ColumnVector column = batch.getColumn(key.columnIndex());
    Object threshold = candidates.getColumn(key.columnIndex()).getValue(topRowCount - 1);
    long[] values = null;
    long bound = 0;
    if (column instanceof LongVector longs && threshold instanceof Long number) {
      values = longs.getValues();
      bound = number;
    } else if (column instanceof DecimalVector decimals
        && threshold instanceof BigDecimal decimal
        && decimals.isCompact()
        && decimals.getScale() == decimal.scale()
        && decimal.unscaledValue().bitLength() < Long.SIZE) {
      values = decimals.getUnscaledValues();
      bound = decimal.unscaledValue().longValue();
    }
    if (values == null || (column.mayHaveNulls() && key.nullsFirst())) {
      System.arraycopy(allRows, 0, selection, 0, rowCount);
      return rowCount;
    }
    long low = key.isDescending() ? bound : Long.MIN_VALUE;
    long high = key.isDescending() ? Long.MAX_VALUE : bound;
    return Selections.selectRange(
        values, column.getNulls(), rowCount, low, high, allRows, selection);
  }

  private void dropSurplusRows() {
    int[] sortedRows = BatchSorter.sortRows(candidates, ordering, context::checkpoint);
    RowBatch survivors = spare;
    survivors.clear();
    int count = Math.min(topRowCount, sortedRows.length);
    AllocationMeter.runUnmetered(() -> survivors.appendSelected(candidates, sortedRows, 0, count));
    spare = candidates;
    candidates = survivors;
  }
}
