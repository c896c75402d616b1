package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.DuplicateKey;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.ScanCursor;
import io.lepanto.storage.StagedSegment;
import io.lepanto.storage.TableStatistics;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The prepared writes that may or may not belong to a snapshot, because their deciders are
 * unavailable. A read by key is refused only for their keys, and a scan only for their tables.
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

  /** Fails with 57P03 if the table is affected. */
  void checkTable(long tableId) {
    for (Entry entry : entries) {
      if (entry.writes().findTable(tableId) != null) {
        throw TransactionErrors.translateRefusal(entry.refusal());
      }
    }
  }

  /** Returns a view that fails with 57P03 to plan a scan of an affected table. */
  ReadView guardView(ReadView view) {
    return entries.isEmpty() ? view : new GuardedView(view, this);
  }

  private record GuardedView(ReadView view, InDoubtWrites inDoubt) implements ReadView {
    @Override
    public List<Morsel> planScan(long tableId, int sliceMask, ScanConstraint constraint) {
      inDoubt.checkTable(tableId);
      return view.planScan(tableId, sliceMask, constraint);
    }

    @Override
    public TableSchema getSchema(long tableId) {
      return view.getSchema(tableId);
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
