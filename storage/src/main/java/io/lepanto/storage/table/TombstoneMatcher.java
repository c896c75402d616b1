package io.lepanto.storage.table;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.SegmentReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** Finds the rows of some runs that have the keys of tombstones. It belongs to one thread. */
final class TombstoneMatcher {
  private final Map<Run, MatchedRows> matchesByRun = new LinkedHashMap<>();
  private final SegmentReader reader;

  /**
   * The matches in {@link #currentGroup}: a row in the upper half, and a key index in the lower.
   */
  private final LongVector groupMatches = new LongVector();

  private int currentGroup;
  private int[] rows = new int[0];
  private long[] rowTimestamps = new long[0];

  TombstoneMatcher(List<Run> runs, BlockAccess access) {
    runs.forEach(run -> matchesByRun.put(run, new MatchedRows(new HashMap<>())));
    reader = new SegmentReader(access);
  }

  /** Matches one or more {@code keys}, which ascend within one slice. Blocks. */
  void matchKeys(BytesVector keys, IntToLongFunction timestampsByKeyIndex) {
    matchesByRun.forEach(
        (run, matched) -> {
          WorkMeter.addWork(keys.getSize());
          run.matchKeys(
              reader,
              keys,
              (keyIndex, group, row) -> {
                if (group != currentGroup) {
                  finishGroup(matched, timestampsByKeyIndex);
                  currentGroup = group;
                }
                groupMatches.appendLong((long) row << Integer.SIZE | keyIndex);
              });
          finishGroup(matched, timestampsByKeyIndex);
        });
  }

  Map<Run, MatchedRows> getMatches() {
    return matchesByRun;
  }

  private void finishGroup(MatchedRows matched, IntToLongFunction timestampsByKeyIndex) {
    int matchCount = groupMatches.getSize();
    if (matchCount == 0) {
      return;
    }
    if (rows.length < matchCount) {
      rows = new int[2 * matchCount];
      rowTimestamps = new long[rows.length];
    }
    long[] matches = groupMatches.getValues();
    Arrays.sort(matches, 0, matchCount);
    int count = 0;
    for (int index = 0; index < matchCount; index++) {
      int row = (int) (matches[index] >>> Integer.SIZE);
      if (count == 0 || rows[count - 1] != row) {
        rows[count] = row;
        rowTimestamps[count++] = timestampsByKeyIndex.applyAsLong((int) matches[index]);
      }
    }
    groupMatches.clear();
    matched
        .deletesByGroup()
        .merge(
            currentGroup, GroupDeletes.compress(rows, rowTimestamps, count), GroupDeletes::merge);
  }
}
