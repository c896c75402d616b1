package io.lepanto.storage.table;

import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.SegmentReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Turns {@link Tombstones} into positions in delete vectors. It blocks on the disk, so scans,
 * checkpoints and compactions do this, not the event loop. Applying a tombstone twice changes
 * nothing, so threads need no lock, and they share their results through the runs.
 */
public final class DeleteResolver {
  private DeleteResolver() {}

  /** Returns {@code runs} with vectors that reflect {@code tombstones}, which are oldest first. */
  public static List<ResolvedRun> resolveRuns(
      List<ResolvedRun> runs, List<Tombstones> tombstones, BlockAccess access) {
    List<ResolvedRun> resolved = new ArrayList<>(runs);
    for (Tombstones source : tombstones) {
      applyTombstones(resolved, source, access);
    }
    return resolved;
  }

  private static void applyTombstones(
      List<ResolvedRun> runs, Tombstones source, BlockAccess access) {
    long generation = source.getGeneration();
    int count = source.getCount();
    int from = count;
    NavigableMap<Integer, List<GroupDeletes>> groupsByRun = new TreeMap<>();
    for (int index = 0; index < runs.size(); index++) {
      DeleteVector vector = runs.get(index).deletes();
      if (vector.precedes(generation, count)) {
        from = Math.min(from, vector.generation() == generation ? vector.tombstoneCount() : 0);
        groupsByRun.put(index, count == 0 ? vector.groups() : new ArrayList<>(vector.groups()));
      }
    }
    if (from < count) {
      SegmentReader runReader = new SegmentReader(access);
      source.visitBatches(
          new SegmentReader(access),
          from,
          count,
          (keys, timestamps) ->
              groupsByRun.forEach(
                  (index, groups) ->
                      deleteKeys(runs.get(index).run(), runReader, keys, timestamps, groups)));
    }
    groupsByRun.forEach(
        (index, groups) -> {
          Run run = runs.get(index).run();
          DeleteVector vector = new DeleteVector(groups, generation, count);
          runs.set(index, new ResolvedRun(run, vector));
          if (generation < TableState.FIRST_PRIVATE_GENERATION) {
            run.publishDeleteVector(vector);
          }
        });
  }

  private static void deleteKeys(
      Run run,
      SegmentReader reader,
      BytesVector keys,
      LongVector timestamps,
      List<GroupDeletes> groups) {
    NavigableMap<Integer, LongVector> matchesByGroup = new TreeMap<>();
    run.matchKeys(
        reader,
        keys,
        (keyIndex, group, row) ->
            matchesByGroup
                .computeIfAbsent(group, _ -> new LongVector())
                .appendLong((long) row << Integer.SIZE | keyIndex));
    matchesByGroup.forEach(
        (group, matches) ->
            groups.set(group, groups.get(group).merge(sortMatches(matches, timestamps))));
  }

  /** Converts matches, each a row in the upper half and a key index in the lower, to deletions. */
  private static GroupDeletes sortMatches(LongVector matches, LongVector keyTimestamps) {
    Arrays.sort(matches.getValues(), 0, matches.getSize());
    int[] rows = new int[matches.getSize()];
    long[] timestamps = new long[rows.length];
    int count = 0;
    for (int index = 0; index < rows.length; index++) {
      long match = matches.getValues()[index];
      int row = (int) (match >>> Integer.SIZE);
      if (count == 0 || rows[count - 1] != row) {
        rows[count] = row;
        timestamps[count++] = keyTimestamps.getValues()[(int) match];
      }
    }
    return GroupDeletes.copyOf(rows, timestamps, count);
  }
}
