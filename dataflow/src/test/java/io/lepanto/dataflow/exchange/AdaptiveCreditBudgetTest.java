package io.lepanto.dataflow.exchange;

import static io.lepanto.dataflow.exchange.AdaptiveCreditBudget.MIN_BYTES;
import static io.lepanto.dataflow.exchange.AdaptiveCreditBudget.ROUND_SAMPLE_COUNT;
import static io.lepanto.dataflow.exchange.AdaptiveCreditBudget.TARGET_DELAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdaptiveCreditBudgetTest {
  private static final long MAX_BYTES = 1 << 20;
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final long SECOND_NANOS = 1000 * MILLISECOND_NANOS;
  private static final long FAST_BYTES_PER_SECOND = 1_000_000_000;
  private static final int SENDER_ID = 1;

  private final AdaptiveCreditBudget budget = new AdaptiveCreditBudget(MAX_BYTES);

  @Test
  void doublesEachRoundUpToTheMaximumOnAFastLink() {
    assertThat(budget.getBytes()).isEqualTo(MIN_BYTES);

    assertThat(simulateLink(FAST_BYTES_PER_SECOND, 4))
        .containsExactly(2 * MIN_BYTES, 4 * MIN_BYTES, MAX_BYTES, MAX_BYTES);
  }

  @ParameterizedTest(name = "bytesPerSecond={0}")
  @ValueSource(longs = {20_000_000, 50_000_000, 120_000_000})
  void convergesToTheTargetDelayFromBelowAndFromAbove(long bytesPerSecond) {
    long expectedBytes = bytesPerSecond * TARGET_DELAY.toNanos() / SECOND_NANOS;
    budget.addSample(SENDER_ID, 0, MIN_BYTES);

    assertThat(simulateLink(bytesPerSecond, 8).getLast())
        .isCloseTo(expectedBytes, withinPercentage(1));
    assertThat(simulateLink(FAST_BYTES_PER_SECOND, 8).getLast()).isEqualTo(MAX_BYTES);
    assertThat(simulateLink(bytesPerSecond, 8).getLast())
        .isCloseTo(expectedBytes, withinPercentage(1));
  }

  @Test
  void halvesEachRoundDownToTheMinimumWhenTheLinkBecomesSlow() {
    simulateLink(FAST_BYTES_PER_SECOND, 4);

    assertThat(simulateLink(100_000, 4))
        .containsExactly(MAX_BYTES / 2, MAX_BYTES / 4, MIN_BYTES, MIN_BYTES);
  }

  @Test
  void ignoresAMinorityOfLateChunks() {
    simulateLink(FAST_BYTES_PER_SECOND, 4);

    for (int index = 0; index < ROUND_SAMPLE_COUNT; index++) {
      budget.addSample(SENDER_ID, index % 3 == 0 ? SECOND_NANOS : MILLISECOND_NANOS, MAX_BYTES);
    }

    assertThat(budget.getBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void keepsTheBudgetWhileSendersHaveLittleToSend() {
    simulateLink(FAST_BYTES_PER_SECOND, 2);

    addRound(SENDER_ID, 5 * MILLISECOND_NANOS, 1000);

    assertThat(budget.getBytes()).isEqualTo(4 * MIN_BYTES);
  }

  @Test
  void doesNotCountTheRoundTripOfADistantSenderAsQueueing() {
    simulateLink(FAST_BYTES_PER_SECOND, 4);

    addRound(SENDER_ID + 1, 100 * MILLISECOND_NANOS, MAX_BYTES);

    assertThat(budget.getBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void respectsAMaximumBelowTheMinimum() {
    AdaptiveCreditBudget smallBudget = new AdaptiveCreditBudget(MIN_BYTES / 4);

    for (int index = 0; index < ROUND_SAMPLE_COUNT; index++) {
      assertThat(smallBudget.getBytes()).isEqualTo(MIN_BYTES / 4);
      smallBudget.addSample(SENDER_ID, 0, MIN_BYTES);
    }

    assertThat(smallBudget.getBytes()).isEqualTo(MIN_BYTES / 4);
  }

  /** Keeps the whole budget in the queue of a link, and returns the budget after each round. */
  private List<Long> simulateLink(long bytesPerSecond, int roundCount) {
    List<Long> budgets = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      addRound(SENDER_ID, budget.getBytes() * SECOND_NANOS / bytesPerSecond, budget.getBytes());
      budgets.add(budget.getBytes());
    }
    return budgets;
  }

  private void addRound(int senderId, long delayNanos, long inFlightBytes) {
    for (int index = 0; index < ROUND_SAMPLE_COUNT; index++) {
      budget.addSample(senderId, delayNanos, inFlightBytes);
    }
  }
}
