package io.lepanto.execution.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.lepanto.common.io.Clock;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private static final Clock STOPPED_CLOCK =
      new Clock() {
        @Override
        public long getNanos() {
          return 0;
        }

        @Override
        public long getEpochMicros() {
          return 0;
        }
      };

  private final AdmissionController controller =
      new AdmissionController(STOPPED_CLOCK, null, () -> true);

  @Test
  void throttlesDownToTheFloorWhileTheEventLoopIsLateAndRecoversAfterwards() {
    assertThat(measureRunningShare()).isEqualTo(1);
    recordSamples(Duration.ofMillis(20), Duration.ofMillis(20));
    assertThat(measureRunningShare()).isCloseTo(AdmissionController.MIN_SHARE, within(0.02));
    recordSamples(Duration.ZERO, Duration.ofMillis(3));
    assertThat(measureRunningShare()).isEqualTo(1);
  }

  @Test
  void leavesQueriesAloneWhileALateEventLoopHasNoWork() {
    recordSamples(Duration.ofMillis(20), Duration.ZERO);
    assertThat(measureRunningShare()).isEqualTo(1);
  }

  private void recordSamples(Duration delay, Duration busyTime) {
    for (int sample = 0; sample < 100; sample++) {
      controller.recordSample(delay.toNanos(), busyTime.toNanos());
    }
  }

  private double measureRunningShare() {
    return LongStream.range(0, 10_000).filter(id -> controller.getPauseNanos(id) == 0).count()
        / 10_000.0;
  }
}
