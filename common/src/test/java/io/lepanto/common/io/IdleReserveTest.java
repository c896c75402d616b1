package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class IdleReserveTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final int PERIOD_MILLIS = 100;

  private long nowMillis;
  private long idleMillis;
  private long stolenMillis;
  private final IdleReserve reserve =
      new IdleReserve(() -> new CpuTimes(roundToTicks(idleMillis), roundToTicks(stolenMillis)), 0);

  @Test
  void leavesQueriesAMachineWithoutQuota() {
    assertThat(runQuery(50, PERIOD_MILLIS, 0)).isEqualTo(1);
  }

  @Test
  void staysWithinAQuotaOnceItHasExceededIt() {
    runQuery(5, 88, 3);
    long earlierStolenMillis = stolenMillis;
    assertThat(earlierStolenMillis).isPositive();
    assertThat(runQuery(50, 88, 3)).isGreaterThan(0.35);
    assertThat(stolenMillis - earlierStolenMillis).isLessThan(50);
  }

  @Test
  void keepsAFloorIfOtherWorkLeavesNoIdleTime() {
    for (; nowMillis < 500; nowMillis++, stolenMillis++) {
      reserve.getPauseNanos(nowMillis * MILLISECOND_NANOS);
    }
    int runnableMillis = 0;
    for (; nowMillis < 1500; nowMillis++) {
      runnableMillis += reserve.getPauseNanos(nowMillis * MILLISECOND_NANOS) == 0 ? 1 : 0;
    }
    assertThat(runnableMillis).isCloseTo(230, within(10));
  }

  @Test
  void decaysWhenTheHostStopsStealing() {
    runQuery(10, 70, 0);
    runQuery(400, PERIOD_MILLIS, 0);
    assertThat(runQuery(10, PERIOD_MILLIS, 0)).isEqualTo(1);
  }

  @Test
  void readsTheTimesOfThisMachine() {
    assertThat(CpuTimes.readTimes().idleNanos()).isPositive();
  }

  /** Returns the query's share of the time, beside other work of so many milliseconds in ten. */
  private double runQuery(int periodCount, int quotaMillis, int otherMillis) {
    int queryMillis = 0;
    for (int period = 0; period < periodCount; period++) {
      int usedMillis = 0;
      for (int step = 0; step < PERIOD_MILLIS; step++, nowMillis++) {
        if (usedMillis == quotaMillis) {
          stolenMillis++;
        } else if (step % 10 < otherMillis) {
          usedMillis++;
        } else if (reserve.getPauseNanos(nowMillis * MILLISECOND_NANOS) > 0) {
          idleMillis++;
        } else {
          usedMillis++;
          queryMillis++;
        }
      }
    }
    return (double) queryMillis / (periodCount * PERIOD_MILLIS);
  }

  private static long roundToTicks(long millis) {
    return millis / 10 * 10 * MILLISECOND_NANOS;
  }
}
