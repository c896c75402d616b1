package io.lepanto.server.pgwire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Simulates a queue that serves ten events in each millisecond, and drops late ones. */
final class OverloadDetectorTest {
  private static final int CAPACITY = 10;

  private final OverloadDetector detector = new OverloadDetector(0);
  private final Queue<Long> arrivalNanos = new ArrayDeque<>();
  private long nanos;

  private record Totals(int servedCount, int lateCount, long maxDelayNanos) {}

  @Test
  void keepsGoodputAndShortDelaysAtThreeTimesCapacity() {
    runQueue(1000, 3 * CAPACITY, CAPACITY);

    Totals totals = runQueue(5000, 3 * CAPACITY, CAPACITY);
    assertThat(totals.servedCount()).isEqualTo(5000 * CAPACITY);
    assertThat(totals.lateCount()).isEqualTo(2 * 5000 * CAPACITY);
    assertThat(totals.maxDelayNanos()).isLessThan(2 * OverloadDetector.LATE_DELAY_NANOS);
  }

  @Test
  void refusesNothingAfterStallsOfAFailover() {
    for (int round = 0; round < 5; round++) {
      assertThat(runQueue(150, CAPACITY - 2, 0).lateCount()).isZero();
      assertThat(runQueue(1000, CAPACITY - 2, CAPACITY).lateCount()).isZero();
    }
  }

  @Test
  void toleratesBurstsAgainAfterOverload() {
    assertThat(runQueue(2000, 3 * CAPACITY, CAPACITY).lateCount()).isPositive();
    runQueue(300, 1, CAPACITY);

    runQueue(1, 100 * CAPACITY, CAPACITY);
    assertThat(runQueue(1000, 1, CAPACITY).lateCount()).isZero();
  }

  private Totals runQueue(int millis, int arrivalCount, int capacity) {
    int servedCount = 0;
    int lateCount = 0;
    long maxDelayNanos = 0;
    for (int step = 0; step < millis; step++) {
      nanos += MILLISECONDS.toNanos(1);
      for (int count = 0; count < arrivalCount; count++) {
        arrivalNanos.add(nanos);
      }
      int endCount = servedCount + capacity;
      while (servedCount < endCount && !arrivalNanos.isEmpty()) {
        long delayNanos = nanos - arrivalNanos.remove();
        maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
        if (detector.recordDelay(delayNanos, nanos)) {
          lateCount++;
        } else {
          servedCount++;
        }
      }
      if (arrivalNanos.isEmpty()) {
        detector.recordEmptyQueue();
      }
    }
    return new Totals(servedCount, lateCount, maxDelayNanos);
  }
}
