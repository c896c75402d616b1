package io.lepanto.dataflow.exchange;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The control law that sizes a node's credit budget to its link. Not thread-safe.
 *
 * <p>A sample is the time from a grant to the arrival of its chunk. Its excess over the sender's
 * minimum is queueing delay. After each round of samples, the budget is scaled towards the size at
 * which their median queueing delay equals {@link #TARGET_DELAY}, by a factor of two at most. The
 * median ignores a paused or busy sender. See journal/exchange.md.
 */
final class AdaptiveCreditBudget {
  /** The initial budget too. A smaller one would leave links idle in all-to-all traffic. */
  static final long MIN_BYTES = 128 << 10;

  /**
   * A chunk is this fraction of the link's bytes, or about 2 ms. Smaller ones would spend a busy
   * core on messages, which adds delay and so shrinks them further.
   */
  private static final int CHUNKS_PER_LINK = 4;

  /** Less than shallow switch queues hold. A 1 Gbit/s link still gets 1 MB. */
  static final Duration TARGET_DELAY = Duration.ofMillis(8);

  static final int ROUND_SAMPLE_COUNT = ExchangeOptions.MAX_GRANT_COUNT;

  private final long minBytes;
  private final long maxBytes;
  private final Map<Integer, Long> minDelayNanosBySender = new HashMap<>();

  /** For each sample of this round, the bytes in flight that would have met the target delay. */
  private final long[] estimatedBytes = new long[ROUND_SAMPLE_COUNT];

  private int sampleCount;
  private int lateSampleCount;
  private long linkBytes;

  AdaptiveCreditBudget(long maxBytes) {
    this.maxBytes = maxBytes;
    minBytes = Math.min(MIN_BYTES, maxBytes);
    linkBytes = minBytes;
  }

  long getBytes() {
    return computeBudgetBytes(linkBytes);
  }

  /** Returns the bytes in flight that meet the target delay, which may be below the budget. */
  long getLinkBytes() {
    return linkBytes;
  }

  /** Returns the budget of a node that reports {@code reportedLinkBytes}. Thread-safe. */
  long computeBudgetBytes(long reportedLinkBytes) {
    return Math.max(minBytes, reportedLinkBytes);
  }

  /** Returns the size of chunks for a node that reports {@code reportedLinkBytes}. Thread-safe. */
  long computeChunkBytes(long reportedLinkBytes) {
    return Math.max(
        Math.min(reportedLinkBytes, maxBytes) / CHUNKS_PER_LINK,
        ExchangeOptions.computeChunkBytes(minBytes));
  }

  /**
   * Records the arrival of a chunk {@code delayNanos} after its grant.
   *
   * @param inFlightBytes the node's granted bytes at the time of that grant, including the chunk
   */
  void addSample(int senderId, long delayNanos, long inFlightBytes) {
    long targetNanos =
        minDelayNanosBySender.merge(senderId, delayNanos, Math::min) + TARGET_DELAY.toNanos();
    // By Little's law, inFlightBytes / delayNanos is the rate at which the link delivers.
    estimatedBytes[sampleCount++] = inFlightBytes * targetNanos / Math.max(1, delayNanos);
    lateSampleCount += delayNanos > targetNanos ? 1 : 0;
    if (sampleCount == ROUND_SAMPLE_COUNT) {
      finishRound();
    }
  }

  /** A low estimate without queueing delay means that senders had little to send. */
  private void finishRound() {
    Arrays.sort(estimatedBytes);
    long medianBytes = estimatedBytes[ROUND_SAMPLE_COUNT / 2];
    long nextBytes =
        lateSampleCount > ROUND_SAMPLE_COUNT / 2
            ? Math.clamp(medianBytes, linkBytes / 2, getBytes())
            : Math.clamp(medianBytes, linkBytes, linkBytes * 2);
    linkBytes = Math.clamp(nextBytes, minBytes / CHUNKS_PER_LINK, maxBytes);
    sampleCount = 0;
    lateSampleCount = 0;
  }
}
