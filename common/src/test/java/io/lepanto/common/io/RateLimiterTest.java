package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private static final long MILLISECOND = 1_000_000;

  private final ManualClock clock = new ManualClock();

  /** One byte costs one millisecond, and the burst is 20 bytes. */
  private final RateLimiter limiter = new RateLimiter(clock, 1_000);

  @Test
  void limitsBurstAfterIdlePeriod() {
    clock.nanos = 5_000 * MILLISECOND;
    assertThat(limiter.reserveBytes(20, false)).isZero();
    assertThat(limiter.reserveBytes(30, false)).isEqualTo(30 * MILLISECOND);
  }

  @Test
  void servesUrgentBytesFirstAndChargesOthersForThem() {
    limiter.reserveBytes(120, false);
    assertThat(limiter.reserveBytes(10, true)).isZero();
    assertThat(limiter.reserveBytes(1, false)).isEqualTo(111 * MILLISECOND);
  }

  @Test
  void pausesOnlyLargeOrdinaryTransfers() {
    RateLimiter unlimited = new RateLimiter(clock, RateLimiter.UNLIMITED);
    unlimited.setOrdinaryPause(() -> MILLISECOND);
    assertThat(unlimited.reserveBytes(RateLimiter.MIN_PAUSED_BYTES, false)).isEqualTo(MILLISECOND);
    assertThat(unlimited.reserveBytes(RateLimiter.MIN_PAUSED_BYTES - 1, false)).isZero();
    assertThat(unlimited.reserveBytes(RateLimiter.MIN_PAUSED_BYTES, true)).isZero();
  }

  @Test
  void limitsUrgentBytesAmongThemselves() {
    assertThat(limiter.reserveBytes(70, true)).isEqualTo(50 * MILLISECOND);
  }
}
