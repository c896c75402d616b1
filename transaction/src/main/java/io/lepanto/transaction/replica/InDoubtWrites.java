package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.DuplicateKey;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.MorselQueue;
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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The prepared writes that may or may not belong to a snapshot, because their deciders are
 * unavailable. A read by key is refused only for their keys, and a scan only if its constraint may
 * match their rows.
 */
record InDoubtWrites(List<Entry> entries) {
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

  /** Returns a view that fails with 57P03 to plan an affected scan. */
  ReadView guardView(ReadView view) {
    return entries.isEmpty() ? view : new GuardedView(view, this);
  }

  /** Of the row that a write replaces only the key columns are known, unless it deletes the row. */
  private static boolean mayAffectScan(
      RowWrite write, TableSchema schema, ScanConstraint constraint) {
    List<@Nullable Object> values = write.values();
    List<ColumnConstraint> knownColumns =
        constraint.columns().stream()
            .filter(
                column ->
                    !write.replacesRow() || schema.keyColumns().contains(column.columnIndex()))
            .toList();
    return values == null || WriteSets.mayAllowRow(new ScanConstraint(knownColumns), values);
  }

  private record GuardedView(ReadView view, InDoubtWrites inDoubt) implements ReadView {
    @Override
    public List<Morsel> planScan(long tableId, int sliceMask, ScanConstraint constraint) {
      inDoubt
          .findRefusal(
              tableId, (_, write) -> mayAffectScan(write, view.getSchema(tableId), constraint))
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
