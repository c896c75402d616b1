package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.DuplicateKey;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.MorselQueue;
import io.lepanto.storage.ReadResult;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.RowWrite;
import io.lepanto.storage.ScanCursor;
import io.lepanto.storage.StagedSegment;
import io.lepanto.storage.TableStatistics;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteLayer;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The prepared writes that may or may not belong to a snapshot, because their deciders are
 * unavailable. A read by key is refused only for their keys, and a scan only if its constraint may
 * match a row that they add or remove.
 */
record InDoubtWrites(List<Entry> entries) {
  /** Bounds the time for which opening a view occupies the event loop. */
  private static final int MAX_REPLACED_ROW_COUNT = 1024;

  /** The writes of one transaction, which nobody modifies, and the refusal for reading them. */
  record Entry(WriteSet writes, DatabaseException refusal) {}

  /** Ends a run that reads an affected key, in a way that its handler does not catch. */
  void checkKeys(KeySpan span) {
    for (Entry entry : entries) {
      if (WriteSets.mayWriteKey(entry.writes(), span)) {
        throw new RunSuspension(CompletableFuture.failedFuture(entry.refusal()));
      }
    }
  }

  /** Throws the refusal if one of the segments {@code stagedIds} has an affected key. Blocks. */
  void checkSegments(ReadView view, long tableId, List<Long> stagedIds) {
    findRefusal(
            tableId,
            (key, _) ->
                stagedIds.stream()
                    .map(view::findStagedSegment)
                    .anyMatch(
                        segment ->
                            segment == null
                                || segment.containsKey(
                                    KeySpan.createForKey(tableId, key).toRange())))
        .ifPresent(
            refusal -> {
              throw refusal;
            });
  }

  /** Finds a write to the table that is relevant, or is more than a row in memory. */
  private Optional<DatabaseException> findRefusal(
      long tableId, BiPredicate<ByteString, RowWrite> isRelevant) {
    for (Entry entry : entries) {
      TableWrites table = entry.writes().findTable(tableId);
      if (table != null && hasRelevantWrite(table, isRelevant)) {
        return Optional.of(entry.refusal());
      }
    }
    return Optional.empty();
  }

  private static boolean hasRelevantWrite(
      TableWrites table, BiPredicate<ByteString, RowWrite> isRelevant) {
    if (table.isDropped() || table.getSchema() != null) {
      return true;
    }
    for (WriteLayer layer : table.getLayers()) {
      if (!(layer instanceof WriteLayer.BufferedRows rows)
          || rows.writes().entrySet().stream()
              .anyMatch(row -> isRelevant.test(row.getKey(), row.getValue()))) {
        return true;
      }
    }
    return false;
  }

  /** Completes once the rows that {@link #guardView} reads are cached. */
  CompletableFuture<?> loadReplacedRows(FragmentStore store, long timestamp) {
    return CompletableFuture.allOf(
        readReplacedRows(store, timestamp).values().stream()
            .flatMap(
                result ->
                    result instanceof ReadResult.Cold cold
                        ? Stream.of(cold.loaded())
                        : Stream.empty())
            .toArray(CompletableFuture[]::new));
  }

  /**
   * Returns a view that fails with 57P03 to plan an affected scan of the snapshot {@code
   * timestamp}.
   */
  ReadView guardView(Supplier<ReadView> viewFactory, FragmentStore store, long timestamp) {
    return entries.isEmpty()
        ? viewFactory.get()
        : new GuardedView(this, readReplacedRows(store, timestamp), viewFactory.get());
  }

  private Map<KeySpan, ReadResult> readReplacedRows(FragmentStore store, long timestamp) {
    Map<KeySpan, ReadResult> rows = new LinkedHashMap<>();
    entries.stream()
        .flatMap(entry -> entry.writes().getTables().stream())
        .filter(table -> store.findSchema(table.getTableId(), null) != null)
        .flatMap(InDoubtWrites::streamReplacedKeys)
        .limit(MAX_REPLACED_ROW_COUNT)
        .forEach(key -> rows.put(key, store.readRow(key.tableId(), key.low(), timestamp, null)));
    return rows;
  }

  private static Stream<KeySpan> streamReplacedKeys(TableWrites table) {
    return table.getLayers().stream()
        .flatMap(
            layer ->
                layer instanceof WriteLayer.BufferedRows rows
                    ? rows.writes().entrySet().stream()
                    : Stream.empty())
        .filter(row -> row.getValue().replacesRow())
        .map(row -> KeySpan.createForKey(table.getTableId(), row.getKey()));
  }

  private record GuardedView(
      InDoubtWrites inDoubt, Map<KeySpan, ReadResult> replacedRows, ReadView view)
      implements ReadView {
    /** A replaced row that has not been read matches every scan. */
    private boolean mayAffectScan(KeySpan key, RowWrite write, ScanConstraint constraint) {
      List<@Nullable Object> values = write.values();
      return (values != null && WriteSets.mayAllowRow(constraint, values))
          || (write.replacesRow()
              && WriteSets.mayAllowStoredRow(constraint, replacedRows.get(key)));
    }

    @Override
    public List<Morsel> planScan(long tableId, int sliceMask, ScanConstraint constraint) {
      inDoubt
          .findRefusal(
              tableId,
              (key, write) -> mayAffectScan(KeySpan.createForKey(tableId, key), write, constraint))
          .ifPresent(
              refusal -> {
                throw TransactionErrors.translateRefusal(refusal);
              });
      return view.planScan(tableId, sliceMask, constraint);
    }

    @Override
    public TableSchema getSchema(long tableId) {
      return view.getSchema(tableId);
    }

    @Override
    public MorselQueue openQueue(List<Morsel> morsels) {
      return view.openQueue(morsels);
    }

    @Override
    public ScanCursor createCursor() {
      return view.createCursor();
    }

    @Override
    public long estimateRowCount(long tableId) {
      return view.estimateRowCount(tableId);
    }

    @Override
    public TableStatistics computeStatistics(long tableId) {
      return view.computeStatistics(tableId);
    }

    @Override
    public boolean hasChangesAfter(long tableId, ScanConstraint constraint, long timestamp) {
      return view.hasChangesAfter(tableId, constraint, timestamp);
    }

    @Override
    public @Nullable DuplicateKey findDuplicateKey(List<Long> stagedIds) {
      return view.findDuplicateKey(stagedIds);
    }

    @Override
    public @Nullable StagedSegment findStagedSegment(long stagedId) {
      return view.findStagedSegment(stagedId);
    }

    @Override
    public void close() {
      view.close();
    }
  }
}
