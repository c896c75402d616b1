package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
  private static final int CHUNK_BYTES = 10_000;

  private final ManualClock clock = new ManualClock();
  private final AdmissionController controller = new AdmissionController(clock);
  private final RateLimiter limiter = new RateLimiter(clock, RateLimiter.UNLIMITED);

  @BeforeEach
  void addLimiter() {
    controller.addLimiter(limiter);
  }

  @Test
  void throttlesTheCpuDownToItsFloorWhileCommitsAreLateAndRecoversWithoutCommits() {
    runTicks(10, () -> recordCommit(1));
    assertThat(measureRunningShare()).isEqualTo(1);
    runTicks(100, () -> recordCommit(30));
    assertThat(measureRunningShare()).isCloseTo(AdmissionController.MIN_CPU_SHARE, within(0.02));
    runTicks(200, () -> {});
    assertThat(measureRunningShare()).isEqualTo(1);
  }

  @Test
  void leavesQueriesAloneIfEveryCommitIsEquallySlow() {
    runTicks(100, () -> recordCommit(30));
    assertThat(measureRunningShare()).isEqualTo(1);
  }

  @Test
  void throttlesOnlyAboveTwiceTheUsualCommitTimeWithoutQueries() {
    recordCommit(2);
    runTicks(900, () -> recordCommit(12));

    runTicks(20, () -> recordCommitDuringQuery(20));
    assertThat(controller.getCpuShare()).isEqualTo(1);
    runTicks(500, () -> recordCommitDuringQuery(26));
    assertThat(controller.getCpuShare()).isEqualTo(AdmissionController.MIN_CPU_SHARE);
  }

  @Test
  void doesNotTreatAnOverloadAsTheUsualCommitTime() {
    recordCommit(1);
    runTicks(900, () -> recordCommit(30));
    assertThat(controller.getCpuShare()).isEqualTo(AdmissionController.MIN_CPU_SHARE);
  }

  @Test
  void stopsQueriesBrieflyAfterAConfigurationChangeOnlyIfThereAreCommits() {
    controller.recordConfigurationChange();
    assertThat(controller.getPauseNanos()).isZero();

    recordCommit(1);
    controller.recordConfigurationChange();
    assertThat(controller.getPauseNanos()).isGreaterThan(TICK_NANOS);

    runTicks(20, controller::recordConfigurationChange);
    assertThat(controller.getPauseNanos()).isZero();
  }

  @Test
  void forgetsAMinimumThatNoLongerOccurs() {
    recordCommit(1);
    runTicks(2_500, () -> recordCommit(30));
    assertThat(measureRunningShare()).isEqualTo(1);
  }

  @Test
  void cutsRatesDownToTheirFloorButNeverDelaysUrgentBytes() {
    recordCommit(1);
    double bytesPerSecond = 0;
    for (int tick = 0; tick < 100; tick++) {
      bytesPerSecond = transferForOneTick(500e6);
      recordCommit(50);
      controller.adjustLimits();
    }
    assertThat(bytesPerSecond).isCloseTo(AdaptiveRate.MIN_BYTES_PER_SECOND, within(2e6));
    assertThat(limiter.reserveBytes(CHUNK_BYTES, true)).isZero();
    assertThat(measureRunningShare()).isCloseTo(AdmissionController.MIN_CPU_SHARE, within(0.02));
  }

  @Test
  void givesAThreadThatWakesLateItsWholeShare() {
    recordCommit(1);
    runTicks(100, () -> recordCommit(30));
    assertThat(controller.getPauseNanos()).isZero();
    clock.nanos += Duration.ofMillis(1).toNanos();
    long pauseNanos = controller.getPauseNanos();
    assertThat(pauseNanos).isPositive();

    clock.nanos += pauseNanos + Duration.ofMillis(2).toNanos();
    assertThat(controller.getPauseNanos()).isZero();
    clock.nanos += Duration.ofNanos(500_000).toNanos();
    assertThat(controller.getPauseNanos()).isZero();
  }

  /** The device queues whatever exceeds its capacity, and commits wait behind that queue. */
  @Test
  void findsTheCapacityOfADeviceAndKeepsItsQueueShort() {
    double capacity = 100e6;
    double queueSeconds = 0;
    double maxQueueSeconds = 0;
    double rateSum = 0;
    recordCommit(0);
    for (int tick = -200; tick < 500; tick++) {
      double rate = transferForOneTick(5 * capacity);
      queueSeconds = Math.max(0, queueSeconds + (rate / capacity - 1) * TICK_NANOS / 1e9);
      controller.recordCommit((long) (queueSeconds * 1e9));
      controller.adjustLimits();
      if (tick >= 0) {
        rateSum += rate;
        maxQueueSeconds = Math.max(maxQueueSeconds, queueSeconds);
      }
    }
    assertThat(rateSum / 500).isBetween(0.7 * capacity, capacity);
    assertThat(maxQueueSeconds).isLessThan(0.015);
  }

  /** Sends as fast as the limiter and {@code maxBytesPerSecond} allow, and returns the rate. */
  private double transferForOneTick(double maxBytesPerSecond) {
    long startNanos = clock.nanos;
    long byteCount = 0;
    while (clock.nanos - startNanos < TICK_NANOS) {
      long waitNanos = limiter.reserveBytes(CHUNK_BYTES, false);
      clock.nanos += Math.max(waitNanos, (long) (CHUNK_BYTES * 1e9 / maxBytesPerSecond));
      byteCount += CHUNK_BYTES;
    }
    return byteCount * 1e9 / (clock.nanos - startNanos);
  }

  private void recordCommit(int millis) {
    controller.recordCommit(Duration.ofMillis(millis).toNanos());
  }

  private void recordCommitDuringQuery(int millis) {
    long _ = controller.getPauseNanos();
    recordCommit(millis);
  }

  private void runTicks(int tickCount, Runnable samples) {
    for (int tick = 0; tick < tickCount; tick++) {
      clock.nanos += TICK_NANOS;
      samples.run();
      controller.adjustLimits();
    }
  }

  private double measureRunningShare() {
    int runningCount = 0;
    for (int sample = 0; sample < 1_000; sample++) {
      clock.nanos += 20_000;
      runningCount += controller.getPauseNanos() == 0 ? 1 : 0;
    }
    return runningCount / 1e3;
  }
}
