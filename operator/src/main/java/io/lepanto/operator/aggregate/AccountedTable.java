package io.lepanto.operator.aggregate;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.memory.MemoryReservation;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/** An {@link AggregationTable} whose memory is part of a reservation. Not thread-safe. */
final class AccountedTable {
  /** A table of this size needs no grant, so that an aggregation always makes progress. */
  private static final long MIN_TABLE_BYTES = 192 << 10;

  /** Keeps group numbers and the bytes of each column within the range of an int. */
  private static final long MAX_TABLE_BYTES = 1L << 30;

  private final OperatorContext context;
  private final AggregationSpecification specification;
  private final MemoryReservation reservation;
  private final Map<RowSink.Kind, ChunkReader> readers = new EnumMap<>(RowSink.Kind.class);
  private AggregationTable table;
  private long reservedBytes;

  AccountedTable(
      OperatorContext context,
      AggregationSpecification specification,
      MemoryReservation reservation) {
    this.context = context;
    this.specification = specification;
    this.reservation = reservation;
    table = new AggregationTable(specification);
  }

  AggregationTable getTable() {
    return table;
  }

  /** Returns the reader through which buffered rows of a kind reach this table. */
  ChunkReader getReader(RowSink.Kind kind) {
    return readers.computeIfAbsent(
        kind,
        _ ->
            new ChunkReader(
                kind == RowSink.Kind.RAW
                    ? specification.inputRepresentations()
                    : table.getStateRepresentations()));
  }

  /** Accounts for the growth of the table; returns false if it must be flushed and released. */
  boolean tryReserveGrowth() {
    long growthBytes = table.getRetainedBytes() - reservedBytes;
    if (growthBytes <= 0 || reservedBytes + growthBytes <= MIN_TABLE_BYTES) {
      reservation.forceReserve(growthBytes);
    } else if (reservedBytes + growthBytes > MAX_TABLE_BYTES
        || !reservation.tryReserve(growthBytes)) {

      return false;
    }
    reservedBytes += growthBytes;
    return true;
  }

  /** Accounts for the growth of a table that is about to be flushed, which may block. */
  void forceReserveGrowth() {
    long growthBytes = table.getRetainedBytes() - reservedBytes;
    reservation.forceReserve(growthBytes);
    reservedBytes += growthBytes;
  }

  /** Accounts for the growth of a table that cannot be divided, or fails with 53200. */
  void reserveGrowth() {
    long growthBytes = table.getRetainedBytes() - reservedBytes;
    reservation.reserveGrowth(reservedBytes, growthBytes, "the state of one aggregation group");
    reservedBytes += growthBytes;
  }

  /** Passes the state rows of all groups to {@code consumer}. */
  void emitStates(Consumer<RowBatch> consumer) {
    RowBatch states = RowBatch.create(table.getStateRepresentations());
    for (int batchIndex = 0; batchIndex < table.getBatchCount(); batchIndex++) {
      context.checkpoint();
      table.writeStates(batchIndex, states);
      consumer.accept(states);
    }
  }

  /** Replaces the table with an empty one. */
  void releaseTable() {
    table = new AggregationTable(specification);
    reservation.release(reservedBytes);
    reservedBytes = 0;
  }
}
