package io.lepanto.replication.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules that a simulated cluster cannot trigger apart from the others. */
class SuspicionThresholdsTest {
  private final SuspicionTimeout timeout = new SuspicionTimeout(Duration.ofMillis(60));
  private final SuspicionThresholds thresholds = new SuspicionThresholds(timeout);

  @ParameterizedTest
  @CsvSource({
    "true, true, true, 750",
    "false, true, true, 90",
    "true, false, true, 90",
    "true, true, false, 60"
  })
  void defersFailoverBetweenIdleNodesAtRaisedTimeout(
      boolean isHostIdle, boolean isPeerIdle, boolean isRaised, long expectedMillis) {
    thresholds.recordTick(isHostIdle, 0);
    if (isRaised) {
      for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
        timeout.recordStall(0, MILLISECONDS.toNanos(50));
      }
      timeout.updateTimeout(0, List.of());
    }

    assertFailoverThreshold(isPeerIdle, expectedMillis);
  }

  private void assertFailoverThreshold(boolean isPeerIdle, long expectedMillis) {
    NodeIdentity peer = new NodeIdentity(1, 1, 1);
    Heartbeat heartbeat =
        new Heartbeat(
            peer,
            1,
            0,
            0,
            0,
            0,
            0,
            0,
            true,
            false,
            false,
            isPeerIdle,
            false,
            false,
            Heartbeat.NO_DEPARTURE);
    long expectedNanos = MILLISECONDS.toNanos(expectedMillis);
    assertThat(thresholds.requiresFailover(heartbeat, expectedNanos)).isFalse();
    assertThat(thresholds.requiresFailover(heartbeat, expectedNanos + 1)).isTrue();
  }
}
