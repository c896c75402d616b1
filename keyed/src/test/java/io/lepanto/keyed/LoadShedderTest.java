package io.lepanto.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.Clock;
import io.lepanto.keyed.LoadShedder.Permit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LoadShedderTest implements Clock {
  private static final int FRAGMENT_COUNT = 4;
  private static final int WINDOW = LoadShedder.FRAGMENT_WINDOW / FRAGMENT_COUNT;
  private static final long MILLISECOND = 1_000_000;

  private final LoadShedder shedder = new LoadShedder(this, FRAGMENT_COUNT);
  private long nanos;

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public long getEpochMicros() {
    return 0;
  }

  @Test
  void keepsGoodputAndBoundsLatencyAtThreeTimesCapacity() {
    int servedPerMillisecond = 5;
    Queue<Permit> outstanding = new ArrayDeque<>();
    for (int step = 0; step < 10_000; step++) {
      nanos += MILLISECOND;
      for (int arrival = 0; arrival < 3 * servedPerMillisecond; arrival++) {
        Optional.ofNullable(shedder.tryAcquire(0, 1)).ifPresent(outstanding::add);
      }
      assertThat(outstanding.size()).as("the fragment never idles").isGreaterThanOrEqualTo(5);
      for (int served = 0; served < servedPerMillisecond; served++) {
        Permit permit = outstanding.remove();
        assertThat(nanos - permit.startNanos()).isLessThan(200 * MILLISECOND);
        shedder.releasePermit(permit);
      }
    }
  }

  @Test
  void refusesOnlySilentFragmentUntilItAnswers() {
    List<Permit> permits = acquirePermits(WINDOW);
    nanos += 2 * LoadShedder.LATE_NANOS;
    Permit probe = shedder.tryAcquire(0, 1);
    assertThat(shedder.tryAcquire(0, 1)).isNull();
    assertThat(shedder.tryAcquire(1, 1)).isNotNull();
    assertThat(shedder.createRefusal(0).getSqlState().getCode()).isEqualTo("57P03");

    permits.forEach(shedder::releasePermit);
    shedder.releasePermit(probe);
    assertThat(acquirePermits(WINDOW)).doesNotContainNull();
  }

  @Test
  void admitsOthersWhileManyTransactionsWaitForLock() {
    acquirePermits(10 * WINDOW);
    for (int step = 0; step < 1000; step++) {
      nanos += MILLISECOND;
      Permit permit = shedder.tryAcquire(0, 1);
      assertThat(permit).isNotNull();
      shedder.releasePermit(permit);
    }
  }

  @Test
  void boundsOutstandingBytes() {
    Permit permit = shedder.tryAcquire(0, LoadShedder.MAX_OUTSTANDING_BYTES);
    assertThat(shedder.tryAcquire(1, 1)).isNull();
    shedder.releasePermit(permit);
    assertThat(shedder.tryAcquire(1, 1)).isNotNull();
  }

  private List<Permit> acquirePermits(int count) {
    return Stream.generate(() -> shedder.tryAcquire(0, 1)).limit(count).toList();
  }
}
