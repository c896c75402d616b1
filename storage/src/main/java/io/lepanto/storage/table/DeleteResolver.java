package io.lepanto.storage.table;

import io.lepanto.storage.file.BlockAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Turns {@link Tombstones} into positions in delete vectors. It blocks on the disk, so scans,
 * checkpoints and compactions do this, not the event loop. Applying a tombstone twice changes
 * nothing, so threads share their results through the runs without a lock.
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
    List<Run> targets = new ArrayList<>();
    for (ResolvedRun resolved : runs) {
      DeleteVector vector = resolved.deletes();
      if (vector.precedes(generation, count)) {
        from = Math.min(from, vector.generation() == generation ? vector.tombstoneCount() : 0);
        targets.add(resolved.run());
      }
    }
    Map<Run, MatchedRows> matches =
        from < count ? source.matchRuns(targets, from, count, access) : Map.of();
    runs.replaceAll(
        resolved -> {
          if (!resolved.deletes().precedes(generation, count)) {
            return resolved;
          }
          MatchedRows matched = matches.get(resolved.run());
          List<GroupDeletes> groups = resolved.deletes().groups();
          DeleteVector vector =
              new DeleteVector(
                  matched == null ? groups : matched.mergeInto(groups), generation, count);
          if (generation < TableState.FIRST_PRIVATE_GENERATION) {
            resolved.run().publishDeleteVector(vector);
          }
          return new ResolvedRun(resolved.run(), vector);
        });
  }
}
