package io.lepanto.transaction.replica;

import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.KeySpan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the timestamp at which each key of a fragment was last read. A backdated commit
 * must not write below it. Confined to the event loop. See journal/backdated-commits.md.
 *
 * <p>A write counts as a read of its key, except for an applied insert, whose row reveals it.
 */
final class TimestampCache {
  private static final int MAX_SPAN_COUNT_PER_TABLE = 256;
  private static final int MIN_PRUNED_TABLE_COUNT = 64;

  /** The slice and one byte of the first key column. */
  private static final int PREFIX_LENGTH = 2;

  /** The latest read of something, and the latest by any other transaction than its reader. */
  private static final class LastRead {
    private long timestamp;
    private long otherTimestamp;
    private @Nullable TransactionId readerId;

    void recordRead(long readTimestamp, @Nullable TransactionId id) {
      if (id == null || !id.equals(readerId)) {
        otherTimestamp = Math.max(otherTimestamp, Math.min(timestamp, readTimestamp));
      }
      if (readTimestamp > timestamp) {
        timestamp = readTimestamp;
        readerId = id;
      }
    }

    boolean conflictsWith(Participant writer) {
      return (writer.id.equals(readerId) ? otherTimestamp : timestamp) >= writer.snapshotTimestamp;
    }
  }

  private static final class TableReads {
    final LastRead anyRead = new LastRead();
    final LastRead wholeRead = new LastRead();
    final LinkedHashMap<KeySpan, LastRead> spanReads = new LinkedHashMap<>(16, 0.75f, true);

    /** The reads of the keys that were evicted from {@code spanReads}, by their prefix. */
    final Map<ByteString, LastRead> prefixReads = new HashMap<>();
  }

  private final Term term;
  private final Map<Long, TableReads> tables = new HashMap<>();

  /** Covers the reads that earlier primaries served. */
  private final long takeoverTimestamp;

  private int prunedTableCount = MIN_PRUNED_TABLE_COUNT;

  TimestampCache(Term term, long takeoverTimestamp) {
    this.term = term;
    this.takeoverTimestamp = takeoverTimestamp;
  }

  void recordTableRead(long tableId, long timestamp, TransactionId readerId) {
    recordAnyRead(tableId, timestamp, readerId).wholeRead.recordRead(timestamp, readerId);
  }

  /** {@code readerId} is null for a read outside a transaction. */
  void recordRead(KeySpan span, long timestamp, @Nullable TransactionId readerId) {
    TableReads table = recordAnyRead(span.tableId(), timestamp, readerId);
    table.spanReads.computeIfAbsent(span, _ -> new LastRead()).recordRead(timestamp, readerId);
    if (table.spanReads.size() > MAX_SPAN_COUNT_PER_TABLE) {
      Map.Entry<KeySpan, LastRead> evicted = table.spanReads.pollFirstEntry();
      KeySpan evictedSpan = evicted.getKey();
      LastRead wider =
          evictedSpan.high() == null && evictedSpan.low().getLength() >= PREFIX_LENGTH
              ? table.prefixReads.computeIfAbsent(
                  ByteString.wrap(Arrays.copyOf(evictedSpan.low().getBytes(), PREFIX_LENGTH)),
                  _ -> new LastRead())
              : table.wholeRead;
      wider.recordRead(evicted.getValue().otherTimestamp, null);
      wider.recordRead(evicted.getValue().timestamp, evicted.getValue().readerId);
    }
  }

  /** Records the locks and the footprint of {@code participant}. */
  void recordParticipant(Participant participant, long timestamp) {
    boolean isApplied = participant.isCommitted() && participant.isEnded();
    for (Lock lock : participant.locks.values()) {
      KeySpan span = lock.span;
      boolean isExclusive = lock.mode == LockMode.EXCLUSIVE;
      if (!span.isSchema()) {
        if (!isApplied || !isExclusive || !WriteSets.insertsKey(participant.writes, span)) {
          recordRead(span, timestamp, participant.id);
        }
      } else if (isExclusive) {
        recordTableRead(span.tableId(), timestamp, participant.id);
      } else {
        recordAnyRead(span.tableId(), timestamp, participant.id);
      }
    }
    if (participant.footprint != null) {
      for (long tableId : participant.footprint.getTableIds()) {
        recordTableRead(tableId, timestamp, participant.id);
      }
    }
  }

  /** Returns whether another transaction may have used a table since the writer's snapshot. */
  boolean hasAnyRead(long tableId, Participant writer) {
    TableReads table = tables.get(tableId);
    return table != null && table.anyRead.conflictsWith(writer);
  }

  /** Like {@link #hasAnyRead}, for a read that may have covered every key. */
  boolean hasWholeRead(long tableId, Participant writer) {
    TableReads table = tables.get(tableId);
    return takeoverTimestamp >= writer.snapshotTimestamp
        || term.getStore().getHorizon() > writer.snapshotTimestamp
        || (table != null && table.wholeRead.conflictsWith(writer));
  }

  /** Lists the spans that other transactions may have read by key since the writer's snapshot. */
  List<KeySpan> listReadSpans(long tableId, Participant writer) {
    List<KeySpan> spans = new ArrayList<>();
    TableReads table = tables.get(tableId);
    if (table != null) {
      table.spanReads.forEach(
          (span, read) -> {
            if (read.conflictsWith(writer)) {
              spans.add(span);
            }
          });
      table.prefixReads.forEach(
          (prefix, read) -> {
            if (read.conflictsWith(writer)) {
              spans.add(KeySpan.createForRange(tableId, KeyRange.createForPrefix(prefix)));
            }
          });
    }
    return spans;
  }

  private TableReads recordAnyRead(long tableId, long timestamp, @Nullable TransactionId readerId) {
    if (tables.size() > 2 * prunedTableCount) {
      long horizon = term.getStore().getHorizon();
      tables.values().removeIf(table -> table.anyRead.timestamp < horizon);
      prunedTableCount = Math.max(MIN_PRUNED_TABLE_COUNT, tables.size());
    }
    TableReads table = tables.computeIfAbsent(tableId, _ -> new TableReads());
    table.anyRead.recordRead(timestamp, readerId);
    return table;
  }
}
