package io.lepanto.transaction.replica;

import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.StagedSegment;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a sealed participant has read and written without key locks: the predicates of its scans,
 * and its staged segments. Until it ends, they exclude conflicting transactions as locks would.
 *
 * <p>Methods that take a view block, and may run on any thread, even after {@link #close}.
 */
final class Footprint {
  private final List<ScanRead> scanReads;
  private final List<Long> stagedIds;
  private final ReadView ownView;
  private final List<StagedSegment> ownSegments;
  private final Set<Long> tableIds = new TreeSet<>();

  Footprint(FragmentStore store, List<ScanRead> scanReads, List<Long> stagedIds) {
    this.scanReads = scanReads;
    this.stagedIds = stagedIds;
    ownView = store.createView(FragmentStore.LATEST, null);
    ownSegments = findSegments(ownView);
    scanReads.forEach(scan -> tableIds.add(scan.tableId()));
    ownSegments.forEach(segment -> tableIds.add(segment.getTableId()));
  }

  /** Returns the tables that it has scanned or staged segments for. */
  Set<Long> getTableIds() {
    return tableIds;
  }

  List<ScanRead> getScanReads() {
    return scanReads;
  }

  boolean hasSegments() {
    return !stagedIds.isEmpty();
  }

  /** Returns false only if no staged key lies in {@code span}. Does not block. */
  boolean mayWriteKey(KeySpan span) {
    if (span.isSchema() || ownSegments.isEmpty()) {
      return false;
    }
    KeyRange range = span.toRange();
    for (StagedSegment segment : ownSegments) {
      if (segment.getTableId() == span.tableId() && segment.mayContainKey(range)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a staged key lies in one of {@code spans}. */
  boolean writesKey(ReadView view, List<KeySpan> spans) {
    for (StagedSegment segment : findSegments(view)) {
      for (KeySpan span : spans) {
        if (segment.getTableId() == span.tableId()
            && !span.isSchema()
            && segment.containsKey(span.toRange())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether either footprint stages a key or a row that the other staged or scanned. */
  boolean conflictsWith(ReadView view, Footprint other) {
    List<StagedSegment> segments = findSegments(view);
    List<StagedSegment> otherSegments = other.findSegments(view);
    return affectsScan(segments, other.scanReads)
        || affectsScan(otherSegments, scanReads)
        || segments.stream().anyMatch(own -> otherSegments.stream().anyMatch(own::sharesKey));
  }

  void close() {
    ownView.close();
  }

  /** Omits segments that were committed or discarded before {@code view} was created. */
  private List<StagedSegment> findSegments(ReadView view) {
    List<StagedSegment> segments = new ArrayList<>();
    for (long stagedId : stagedIds) {
      StagedSegment segment = view.findStagedSegment(stagedId);
      if (segment != null) {
        segments.add(segment);
      }
    }
    return segments;
  }

  private static boolean affectsScan(List<StagedSegment> segments, List<ScanRead> scans) {
    for (StagedSegment segment : segments) {
      for (ScanRead scan : scans) {
        if (segment.getTableId() == scan.tableId() && segment.affectsRow(scan.constraint())) {
          return true;
        }
      }
    }
    return false;
  }
}
