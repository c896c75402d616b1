package io.lepanto.workload.sales;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacitySearchTest {
  @ParameterizedTest
  @ValueSource(ints = {1500, 9999, 10_000, 37_000, 480_000})
  void findsCapacityWithinTenPercent(int capacity) {
    assertThat(runSearch(capacity, 1_000_000)).isBetween(capacity * 10 / 11, capacity);
  }

  @Test
  void endsAtMaximumRateOrWithoutSustainedRate() {
    assertThat(runSearch(Integer.MAX_VALUE, 25_000)).isEqualTo(25_000);
    assertThat(runSearch(0, 25_000)).isZero();
  }

  private static int runSearch(int capacity, int maxRate) {
    CapacitySearch search = new CapacitySearch(10_000, maxRate);
    for (int rate = search.chooseRate(); rate > 0; rate = search.chooseRate()) {
      search.recordTrial(rate, rate <= capacity);
    }
    return search.getHighestSustainedRate();
  }
}
