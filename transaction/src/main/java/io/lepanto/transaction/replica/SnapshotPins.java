package io.lepanto.transaction.replica;

import io.lepanto.transaction.protocol.Scheduler;
import java.time.Duration;
import java.util.TreeMap;

/**
 * The snapshots that gateways have asked this node to keep, for all of its replicas. A pin is a
 * lease: it outlives its gateway, and expires when nobody renews it. Losing one can only turn a
 * read into error 72000.
 */
final class SnapshotPins {
  private static final Duration LEASE = Duration.ofSeconds(35);

  private final Scheduler scheduler;
  private final TreeMap<Long, Long> renewalNanosByTimestamp = new TreeMap<>();

  SnapshotPins(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void renewPin(long timestamp) {
    renewalNanosByTimestamp.put(timestamp, scheduler.getNanos());
  }

  /** Returns the oldest pinned timestamp, or {@link Long#MAX_VALUE} if there is none. */
  long findOldestTimestamp() {
    renewalNanosByTimestamp.values().removeIf(nanos -> scheduler.hasElapsed(nanos, LEASE));
    return renewalNanosByTimestamp.isEmpty() ? Long.MAX_VALUE : renewalNanosByTimestamp.firstKey();
  }
}
