package io.lepanto.storage.table;

import io.lepanto.common.vector.BytesVector;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.Segment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The staged segments of one statement and table. It remembers the rows that its deleted keys have
 * in each segment, from the end of the statement until its tombstones are dropped. So the statement
 * pays for that search once, and the readers after its commit do not. Thread-safe.
 */
public final class StagedStatement {
  private final List<Segment> deletions;
  private final List<Segment> insertions;
  private final long deletedKeyCount;
  private final Map<Long, MatchedRows> matchesByFileId = new ConcurrentHashMap<>();

  public StagedStatement(List<Segment> segments) {
    deletions = segments.stream().filter(segment -> segment.getFooter().isDeletion()).toList();
    insertions = segments.stream().filter(segment -> !segment.getFooter().isDeletion()).toList();
    deletedKeyCount = deletions.stream().mapToLong(Segment::getRowCount).sum();
  }

  /** Searches the segments among {@code runs} ahead of any reader. Blocks. */
  public void rememberMatches(List<Run> runs) {
    matchRuns(runs, BlockAccess.BACKGROUND);
  }

  List<Segment> getDeletions() {
    return deletions;
  }

  List<Segment> getInsertions() {
    return insertions;
  }

  long getDeletedKeyCount() {
    return deletedKeyCount;
  }

  /** Returns the result of {@link #matchRuns} for {@code run}, if it is known. Does not block. */
  @Nullable MatchedRows findMatches(Run run) {
    return run instanceof SegmentRun stored ? matchesByFileId.get(getFileId(stored)) : null;
  }

  /** Returns the rows of {@code runs} that have a deleted key, with the timestamp 0. Blocks. */
  Map<Run, MatchedRows> matchRuns(List<Run> runs, BlockAccess access) {
    List<Run> unknownRuns = runs.stream().filter(run -> findMatches(run) == null).toList();
    TombstoneMatcher matcher = new TombstoneMatcher(unknownRuns, access);
    if (!unknownRuns.isEmpty()) {
      KeyMerger merger =
          new KeyMerger(
              deletions,
              range -> unknownRuns.stream().anyMatch(run -> run.mayOverlapRange(range)),
              access);
      BytesVector keys = new BytesVector();
      while (merger.readBatch(keys)) {
        matcher.matchKeys(keys, _ -> 0);
      }
    }
    Map<Run, MatchedRows> matches = matcher.getMatches();
    for (Run run : runs) {
      // A memtable may still grow, so it is searched each time.
      if (run instanceof SegmentRun stored) {
        matches.put(run, matchesByFileId.computeIfAbsent(getFileId(stored), _ -> matches.get(run)));
      }
    }
    return matches;
  }

  private static long getFileId(SegmentRun run) {
    return run.getSegment().getFile().getFileId();
  }
}
