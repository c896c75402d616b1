package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadRateTest {
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
  private static final int BLOCK_BYTES = 100_000;

  private final ManualClock clock = new ManualClock();
  private final LoadRate rate = new LoadRate(clock);

  @Test
  void doesNotLimitANodeWithoutCommits() {
    runIdleTicks(100, 0);
    assertThat(rate.reserveBytes(1L << 30)).isZero();
  }

  @Test
  void startsSlowlyBesideCommitsAndFollowsTheirDelay() {
    runIdleTicks(500, 10);
    long firstBytes = runLoadTicks(10, false);
    assertThat(firstBytes).isLessThan((long) (0.2 * LoadRate.MIN_BYTES_PER_SECOND));
    runLoadTicks(100, false);
    assertThat(runLoadTicks(10, false)).isGreaterThan(4 * firstBytes);
    runLoadTicks(20, true);
    assertThat(runLoadTicks(10, true)).isPositive().isLessThanOrEqualTo(firstBytes);
  }

  private void runIdleTicks(int tickCount, int commitCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      clock.nanos += TICK_NANOS;
      rate.adjustLimit(commitCount, false);
    }
  }

  /** Returns the bytes that a load, which only waits for the limit, has parsed. */
  private long runLoadTicks(int tickCount, boolean areCommitsLate) {
    long byteCount = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      while (rate.reserveBytes(0) <= TICK_NANOS) {
        rate.reserveBytes(BLOCK_BYTES);
        byteCount += BLOCK_BYTES;
      }
      clock.nanos += TICK_NANOS;
      rate.adjustLimit(10, areCommitsLate);
    }
    return byteCount;
  }
}
