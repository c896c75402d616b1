package io.lepanto.replication;

import java.time.Duration;

/**
 * The sizes and delays of replication. None of them affects a guarantee.
 *
 * @param suspicionTimeout how late a heartbeat or log write may be on an undisturbed machine
 * @param stabilityPeriod the healthy two-way contact after which a node regains its primary role
 * @param historyCopyDelay how long a temporary backup holds only the log before it copies the state
 * @param checkpointIntervalBytes the most log growth between checkpoints
 * @param retainedLogBytes the log kept for a missing home copy, which beyond that is rebuilt
 * @param rebuildBytesPerSecond the limit of one catch-up or rebuild, on top of new writes
 * @param scrubInterval the time between two checks of all files of a replica
 */
public record ReplicationOptions(
    Duration suspicionTimeout,
    Duration stabilityPeriod,
    Duration historyCopyDelay,
    int logSegmentBytes,
    long checkpointIntervalBytes,
    long retainedLogBytes,
    long rebuildBytesPerSecond,
    Duration scrubInterval) {

  public static final ReplicationOptions DEFAULTS =
      new ReplicationOptions(
          Duration.ofMillis(60),
          Duration.ofSeconds(1),
          Duration.ofMinutes(2),
          16 << 20,
          64 << 20,
          1 << 30,
          48 << 20,
          Duration.ofDays(1));

  public ReplicationOptions withTimers(Duration newSuspicionTimeout, Duration newScrubInterval) {
    return new ReplicationOptions(
        newSuspicionTimeout,
        stabilityPeriod,
        historyCopyDelay,
        logSegmentBytes,
        checkpointIntervalBytes,
        retainedLogBytes,
        rebuildBytesPerSecond,
        newScrubInterval);
  }
}
