package io.lepanto.workload.promise;

/** The faults of a schedule. Each ends with every node running. Node i is chosen at random. */
public enum FaultKind {
  /** Kills node i and restarts it. */
  KILL(2),
  /** Pauses node i until its fragments have failed over. */
  PAUSE(2),
  /** Pauses random nodes, one at a time, for about as long as it takes to suspect them. */
  SHORT_PAUSES(2),
  /** Runs a changing tenth of the nodes at a third of their speed. */
  SLOW(2),
  /** Restarts node i on an earlier copy of its data. */
  OLD_DISK(2),
  /** Restarts node i with no data. */
  EMPTY_DISK(2),
  /** Restarts node i with damaged files. */
  DAMAGED_DISK(2),
  /** Kills every node at once. */
  KILL_ALL(2),
  /** Kills every node at once, and restarts node i with no data. */
  KILL_ALL_DISK_LOSS(2),
  /** Kills node i, restarts it, and kills it or a neighbour while it catches up. */
  KILL_IN_RECOVERY(2),
  /** Kills nodes i and i + 2. */
  TWO_APART(5),
  /** Kills nodes i and i + 1, which hold both copies of fragment i. */
  TWO_ADJACENT(5),
  /** Pauses nodes i and i + 1, so that no closed connection announces the failure. */
  TWO_ADJACENT_PAUSED(5),
  /** Kills node i, keeps selling, kills node i + 1 and erases its disk, and restarts both. */
  KILL_THEN_DISK_LOSS(5),
  /** Stops node i gracefully and restarts it. */
  STOP(2),
  /** Stops every node gracefully at once. */
  STOP_ALL(2),
  /** Kills node i or a neighbour while node i hands its roles over. */
  KILL_IN_STOP(2),
  /** Restarts nodes i and i + 1, each with a different damaged record in the log of fragment i. */
  BOTH_LOGS_DAMAGED(3),
  /** Restarts node i with a damaged log and node i + 1 with no data, which later returns. */
  DAMAGED_LOG_DISK_LOSS(5),
  /** Makes the wall clock of node i jump in both directions, by up to an hour. */
  CLOCK_JUMPS(2),
  /** Pauses both nodes of the deciding fragment while an update of a replicated row commits. */
  TWO_ADJACENT_IN_UPDATE(5),
  /** The same while a bulk load commits. */
  TWO_ADJACENT_IN_LOAD(5),
  /** The same while DDL commits. */
  TWO_ADJACENT_IN_DDL(5);

  private final int minNodeCount;

  FaultKind(int minNodeCount) {
    this.minNodeCount = minNodeCount;
  }

  public int getMinNodeCount() {
    return minNodeCount;
  }
}
