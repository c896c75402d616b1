package io.lepanto.storage.table;

import java.util.List;

/** A run together with one state of its deletions. */
public record ResolvedRun(Run run, DeleteVector deletes) {
  /** Pairs each run with its current vector. */
  public static List<ResolvedRun> captureRuns(List<? extends Run> runs) {
    return runs.stream().map(run -> new ResolvedRun(run, run.getDeleteVector())).toList();
  }

  public GroupDeletes getDeletes(int group) {
    return run.getDeletes(deletes, group);
  }
}
