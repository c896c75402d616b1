package io.lepanto.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The one true sequence of a fragment's values, and the invariants that every copy must keep. */
final class History {
  /** The safety properties that the simulation checks. */
  enum Invariant {
    /** Every copy applies, and recovers, a prefix of one sequence. */
    AGREEMENT,
    /** A value is on two disks when its append is acknowledged. */
    TWO_DISKS,
    /** A confirmed read sees every append that was acknowledged before it began. */
    FRESH_READS,
    /** At most one copy becomes primary in each epoch. */
    ONE_PRIMARY_PER_EPOCH,
    /** After recovery, both home copies hold every acknowledged value. */
    DURABILITY;

    void check(boolean holds, String format, Object... arguments) {
      if (!holds) {
        throw new AssertionError(this + " is violated: " + format.formatted(arguments));
      }
    }
  }

  private final int fragmentId;
  private final List<Long> values = new ArrayList<>();
  private final Map<Long, Integer> primaryNodeIdsByEpoch = new HashMap<>();
  private int acknowledgedCount;

  History(int fragmentId) {
    this.fragmentId = fragmentId;
  }

  /** Returns the length of the shortest prefix that has every acknowledged value. */
  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  void recordValue(int position, long value) {
    if (position == values.size()) {
      values.add(value);
    }
    Invariant.AGREEMENT.check(
        values.get(position) == value, "fragmentId=%d, position=%d", fragmentId, position);
  }

  void recordAcknowledgement(long value) {
    int position = values.lastIndexOf(value);
    Invariant.AGREEMENT.check(position >= 0, "acknowledged but not applied: value=%d", value);
    acknowledgedCount = Math.max(acknowledgedCount, position + 1);
  }

  void recordPrimary(long epoch, int nodeId) {
    Invariant.ONE_PRIMARY_PER_EPOCH.check(
        primaryNodeIdsByEpoch.put(epoch, nodeId) == null,
        "fragmentId=%d, epoch=%d",
        fragmentId,
        epoch);
  }
}
