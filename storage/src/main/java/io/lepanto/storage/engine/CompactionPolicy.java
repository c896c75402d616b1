package io.lepanto.storage.engine;

import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.table.DeleteVector;
import io.lepanto.storage.table.GroupDeletes;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.SegmentRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the segments of a table to merge next.
 *
 * <p>Segments fall into tiers by row count, a factor of four apart, and merge within their tier, so
 * a row is rewritten about once for each tier. Inputs are neighbours in key order, which keeps
 * time-correlated keys clustered. Beyond a modest size, segments merge only while their key ranges
 * overlap or the table has very many, because otherwise merging makes no read faster. The exception
 * is a full set of inputs that flushes have left, since those keep arriving for as long as the
 * table is written.
 */
final class CompactionPolicy {
  private static final int MIN_INPUT_COUNT = 4;
  private static final int MAX_INPUT_COUNT = 12;
  private static final int FIRST_TIER_BITS = 10;
  private static final int SMALL_ROW_COUNT = 1 << 16;
  private static final int LARGE_ROW_COUNT = 1 << 22;
  private static final int MAX_OUTPUT_ROW_COUNT = MIN_INPUT_COUNT * LARGE_ROW_COUNT;
  private static final int CROWDED_SEGMENT_COUNT = 256;

  /** A segment is rewritten once this share of its rows is invisible to every reader. */
  private static final double DEAD_SHARE = 0.25;

  /** After a bulk deletion, a rewrite may write this many bytes for each that it frees. */
  private static final int MAX_BULK_WRITE_AMPLIFICATION = 64;

  private CompactionPolicy() {}

  /** Returns the segments of which no reader sees any row. Dropping them needs no disk space. */
  static List<SegmentRun> selectDeadRuns(List<SegmentRun> runs, long horizon) {
    return runs.stream().filter(run -> isDead(run, run.getDeleteVector(), horizon)).toList();
  }

  /** Returns the inputs of the next merge, or none. */
  static List<SegmentRun> selectMergeInputs(List<SegmentRun> runs) {

    NavigableMap<Integer, List<SegmentRun>> tiers = new TreeMap<>();
    for (SegmentRun run : runs) {
      if (run.getVersionCount() < LARGE_ROW_COUNT
          && !isDead(run, run.getDeleteVector(), GroupDeletes.NEVER)) {
        tiers.computeIfAbsent(computeTier(run), _ -> new ArrayList<>()).add(run);
      }
    }
    for (List<SegmentRun> tier : tiers.values()) {
      tier.sort(Comparator.comparingLong(run -> run.getSegment().getMinimumKeyWord()));
      boolean ignoresOverlap =
          tier.getFirst().getVersionCount() < SMALL_ROW_COUNT
              || runs.size() > CROWDED_SEGMENT_COUNT;
      for (int first = 0; first + MIN_INPUT_COUNT <= tier.size(); first++) {
        List<SegmentRun> inputs =
            selectNeighbours(tier.subList(first, tier.size()), ignoresOverlap);
        if (inputs.size() >= MIN_INPUT_COUNT) {
          return inputs;
        }
      }
      List<SegmentRun> flushedRuns =
          tier.stream()
              .filter(run -> run.getCommitTimestamp() == SegmentRun.STORED_TIMESTAMPS)
              .toList();
      if (flushedRuns.size() >= MAX_INPUT_COUNT) {
        return selectNeighbours(flushedRuns, true);
      }
    }

    return List.of();
  }

  /** Returns a segment whose rewrite would free enough space, or none. */
  static List<SegmentRun> selectPurgeInput(
      List<SegmentRun> runs, long horizon, Set<DataFile> sparseFiles) {
    for (SegmentRun run : runs) {
      long deadCount = run.getDeleteVector().countDeletedRows(horizon);
      if (deadCount >= DEAD_SHARE * run.getVersionCount()
          || (deadCount > 0 && isWorthPurgingBulkDeletions(run, horizon))
          || (!sparseFiles.isEmpty() && isWorthCopyingValues(run.getSegment(), sparseFiles))) {
        return List.of(run);
      }
    }
    return List.of();
  }

  /** Returns the files in which the wide values that {@code runs} refer to fill less than half. */
  static Set<DataFile> findSparseValueFiles(List<SegmentRun> runs) {
    Map<DataFile, Long> usedBytes = new HashMap<>();
    for (SegmentRun run : runs) {
      for (DataFile file : run.getValueFiles()) {
        usedBytes.merge(file, run.getSegment().getWideValueBytes(file), Long::sum);
      }
    }
    usedBytes.entrySet().removeIf(entry -> entry.getValue() >= entry.getKey().getSize() / 2);
    return usedBytes.keySet();
  }

  /** Returns whether no reader sees any row of {@code run}, so that it is dropped unread. */
  static boolean isDead(Run run, DeleteVector deletes, long horizon) {
    return !deletes.groups().getFirst().isEmpty()
        && deletes.countDeletedRows(horizon) == run.getVersionCount();
  }

  /**
   * Rows that are deleted one by one keep accumulating, so they can wait for {@link #DEAD_SHARE}.
   * The rows of one statement, such as an expired period, may never be joined by more.
   */
  private static boolean isWorthPurgingBulkDeletions(SegmentRun run, long horizon) {
    long rowCount = 0;
    for (GroupDeletes group : run.getDeleteVector().groups()) {
      rowCount += group.countBulkDeletions(horizon);
    }
    if (rowCount == 0) {
      return false;
    }
    Segment segment = run.getSegment();
    long freedBytes = segment.computeTotalBytes() / run.getVersionCount() * rowCount;
    long rewrittenBytes =
        segment.getFile().getSize() - segment.getWideValueBytes(segment.getFile());
    return freedBytes >= rewrittenBytes / MAX_BULK_WRITE_AMPLIFICATION;
  }

  /** Returns whether the sparse files that a segment keeps alive outweigh its own file. */
  private static boolean isWorthCopyingValues(Segment segment, Set<DataFile> sparseFiles) {
    long sparseBytes =
        segment.getValueFiles().stream()
            .filter(file -> sparseFiles.contains(file) && !file.equals(segment.getFile()))
            .mapToLong(DataFile::getSize)
            .sum();
    return sparseBytes > segment.getFile().getSize();
  }

  private static int computeTier(SegmentRun run) {
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(run.getVersionCount());
    return Math.ceilDiv(Math.max(0, bitCount - FIRST_TIER_BITS), 2);
  }

  /** Returns leading candidates; unless overlap is ignored, their key ranges share a point. */
  private static List<SegmentRun> selectNeighbours(
      List<SegmentRun> candidates, boolean ignoresOverlap) {
    List<SegmentRun> inputs = new ArrayList<>();
    long lowestMaximum = Long.MAX_VALUE;
    long rowCount = 0;
    for (SegmentRun run : candidates) {
      rowCount += run.getVersionCount();
      boolean overlaps = run.getSegment().getMinimumKeyWord() <= lowestMaximum;
      if (inputs.size() == MAX_INPUT_COUNT
          || rowCount > MAX_OUTPUT_ROW_COUNT
          || !(overlaps || ignoresOverlap)) {
        break;
      }
      lowestMaximum = Math.min(lowestMaximum, run.getSegment().getMaximumKeyWord());
      inputs.add(run);
    }
    return inputs;
  }
}
