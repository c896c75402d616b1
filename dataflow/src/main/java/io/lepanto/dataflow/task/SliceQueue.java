package io.lepanto.dataflow.task;

import io.lepanto.common.table.Partitioning;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.dataflow.task.TaskMessages.StealRequest;
import io.lepanto.dataflow.task.TaskMessages.StealResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The slices of one stage that one node has yet to run, and its time for a slice. Each slice leaves
 * the queue once, to a round of this node or to a thief. Thread-safe.
 */
final class SliceQueue {
  /** A round has as many slices as take this long, which amortizes setting up its operators. */
  static final long ROUND_NANOS = Duration.ofMillis(25).toNanos();

  /** A thief must finish earlier by this factor and this time, since the estimates are noisy. */
  private static final double MIN_GAIN_RATIO = 1.2;

  private static final long MIN_GAIN_NANOS = Duration.ofMillis(2).toNanos();

  private static final int SMOOTHING_ROUND_COUNT = 8;

  private final NavigableSet<Integer> ownSliceIds;
  private final NavigableSet<Integer> stolenSliceIds = new TreeSet<>();
  private final SliceTime ownTime = new SliceTime();

  /** Measured separately, because a backup copy is usually not cached. */
  private final SliceTime stolenTime = new SliceTime();

  private boolean isRoundStolen;
  private int roundSliceCount;

  /** The start of the running round, or before the first round the creation of the queue. */
  private long roundStartNanos;

  /** A moving average of the time for one slice, which is 0 before the first sample. */
  private static final class SliceTime {
    long nanos;
    int sampleCount;

    void addSample(long sampleNanos) {
      nanos += (Math.max(1, sampleNanos) - nanos) / Math.min(++sampleCount, SMOOTHING_ROUND_COUNT);
    }
  }

  SliceQueue(SliceSet ownSlices, long nowNanos) {
    ownSliceIds = new TreeSet<>(ownSlices.sliceIds());
    roundStartNanos = nowNanos;
  }

  /**
   * Ends the running round, and returns the slices of the next, or null if none is left. Stolen
   * slices come first, since only the others can be passed on along the ring.
   *
   * @param isDivided false to take all own slices, or all stolen ones, at once
   */
  synchronized @Nullable SliceSet startRound(boolean isDivided, long nowNanos) {
    if (roundSliceCount > 0) {
      getRoundTime().addSample((nowNanos - roundStartNanos) / roundSliceCount);
    }
    isRoundStolen = !stolenSliceIds.isEmpty();
    NavigableSet<Integer> source = isRoundStolen ? stolenSliceIds : ownSliceIds;
    roundSliceCount =
        isDivided ? Math.min(source.size(), computeRoundSize(getRoundTime().nanos)) : source.size();
    roundStartNanos = nowNanos;
    Set<Integer> sliceIds = new HashSet<>();
    while (sliceIds.size() < roundSliceCount) {
      sliceIds.add(source.removeFirst());
    }
    return sliceIds.isEmpty() ? null : new SliceSet(sliceIds);
  }

  synchronized void addStolenSlices(List<Integer> sliceIds) {
    stolenSliceIds.addAll(sliceIds);
  }

  /** Drops the slices that are left, whose rows the consumer would discard. */
  synchronized void discardSlices() {
    ownSliceIds.clear();
  }

  /** Returns this node's request for slices of {@code fragmentId}. */
  synchronized StealRequest createRequest(
      long queryId, int stageId, int fragmentId, long nowNanos) {
    // The first stolen slice measures the backup copy, which may be many times slower.
    int maxSliceCount =
        isRoundStolen && stolenTime.nanos == 0 ? 0 : computeRoundSize(stolenTime.nanos);
    return new StealRequest(
        queryId,
        stageId,
        fragmentId,
        roundSliceCount == 0 ? 0 : estimateBacklogNanos(ownTime.nanos, nowNanos),
        ownTime.nanos,
        getStolenSliceNanos(),
        maxSliceCount);
  }

  /** Gives away the slices that the thief would finish earlier than this node. */
  synchronized StealResponse grantSlices(StealRequest request, long nowNanos) {
    // Much of a difference in speed is transient, so the estimate is the geometric mean of both.
    long sliceNanos =
        ownTime.nanos == 0
            ? request.ownSliceNanos()
            : (long) Math.sqrt((double) ownTime.nanos * (double) request.ownSliceNanos());

    return removeSlices(
        request.fragmentId(),
        count -> {
          long thiefNanos =
              request.backlogNanos() + count * request.stolenSliceNanos() + MIN_GAIN_NANOS;
          return count <= request.maxSliceCount()
              && (long) (MIN_GAIN_RATIO * (double) thiefNanos)
                  < estimateBacklogNanos(sliceNanos, nowNanos);
        });
  }

  /**
   * Gives away own slices of {@code fragmentId} while {@code isCountAllowed}. The last ones go
   * first, so that later stages steal the same slices and find them cached.
   */
  synchronized StealResponse removeSlices(int fragmentId, IntPredicate isCountAllowed) {
    SortedSet<Integer> candidateIds =
        ownSliceIds.subSet(
            fragmentId * Partitioning.SLICE_COUNT, (fragmentId + 1) * Partitioning.SLICE_COUNT);
    List<Integer> grantedIds = new ArrayList<>();
    while (!candidateIds.isEmpty() && isCountAllowed.test(grantedIds.size() + 1)) {
      grantedIds.add(candidateIds.removeLast());
    }
    return new StealResponse(grantedIds, candidateIds.isEmpty());
  }

  private long estimateBacklogNanos(long ownSliceNanos, long nowNanos) {
    long expectedRoundNanos =
        roundSliceCount * (isRoundStolen ? getStolenSliceNanos() : ownSliceNanos);
    // A round that is late, or a stage that has not started, is assumed to be as late again.
    return Math.abs(expectedRoundNanos - (nowNanos - roundStartNanos))
        + ownSliceIds.size() * ownSliceNanos
        + stolenSliceIds.size() * getStolenSliceNanos();
  }

  private long getStolenSliceNanos() {
    return stolenTime.nanos == 0 ? ownTime.nanos : stolenTime.nanos;
  }

  private SliceTime getRoundTime() {
    return isRoundStolen ? stolenTime : ownTime;
  }

  private static int computeRoundSize(long sliceNanos) {
    return sliceNanos == 0 ? 1 : Math.clamp(ROUND_NANOS / sliceNanos, 1, Partitioning.SLICE_COUNT);
  }
}
