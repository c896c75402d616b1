package io.lepanto.replication;

import java.util.ArrayList;
import java.util.Collections;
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
  private boolean isLossAccepted;
  private int intactCount;

  /** The sequence before an accepted loss, which an absent copy may still return with. */
  private List<Long> abandonedValues = List.of();

  History(int fragmentId) {
    this.fragmentId = fragmentId;
  }

  /** Returns the length of the shortest prefix that has every acknowledged value. */
  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Returns how many values every later primary must have. */
  int getRequiredCount() {
    return isLossAccepted ? intactCount : acknowledgedCount;
  }

  List<Long> getAcknowledgedValues() {
    return List.copyOf(values.subList(0, acknowledgedCount));
  }

  /**
   * Lets the next primary continue any prefix of at least {@code intactCount} values, even with
   * entries that the lost epochs had dropped.
   */
  void acceptLoss(int intactCount) {
    this.intactCount = intactCount;
    isLossAccepted = true;
    abandonedValues = List.copyOf(values);
  }

  void recordCheckpoint(List<Long> checkpointValues) {
    if (Collections.indexOfSubList(abandonedValues, checkpointValues) != 0) {
      for (int position = 0; position < checkpointValues.size(); position++) {
        recordValue(position, checkpointValues.get(position));
      }
    }
  }

  /** Checks the whole content of a copy that is in sync. */
  void checkCopy(List<Long> copyValues) {
    Invariant.AGREEMENT.check(
        Collections.indexOfSubList(values, copyValues) == 0, "fragmentId=%d", fragmentId);
  }

  void recordValue(int position, long value) {
    if (isLossAccepted && position < values.size() && values.get(position) != value) {
      dropValuesFrom(position);
    }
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

  void recordPrimary(long epoch, int nodeId, int valueCount) {
    if (isLossAccepted) {
      isLossAccepted = false;
      dropValuesFrom(valueCount);
      acknowledgedCount = Math.min(acknowledgedCount, valueCount);
    }
    Invariant.ONE_PRIMARY_PER_EPOCH.check(
        primaryNodeIdsByEpoch.put(epoch, nodeId) == null,
        "fragmentId=%d, epoch=%d",
        fragmentId,
        epoch);
  }

  private void dropValuesFrom(int position) {
    Invariant.DURABILITY.check(
        position >= intactCount, "position=%d, intactCount=%d", position, intactCount);
    values.subList(position, values.size()).clear();
  }
}
