package io.lepanto.catalog.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LatencyHistogramTest {
  @ParameterizedTest
  @ValueSource(longs = {4, 7, 8, 9, 255, 256, 1_000, 19_999, 200_000, 30_000_000})
  void reportsUpperBoundWithinQuarterOfDuration(long micros) {
    LatencyHistogram histogram = new LatencyHistogram();
    histogram.recordDuration(micros * 1000);

    assertThat(LatencyHistogram.findQuantileMillis(histogram.copyCounts(), 0.5))
        .isGreaterThan((double) micros / 1000)
        .isLessThanOrEqualTo(1.25 * (double) micros / 1000);
  }

  @Test
  void findsQuantilesOfUnevenCounts() {
    LatencyHistogram histogram = new LatencyHistogram();
    assertThat(LatencyHistogram.findQuantileMillis(histogram.copyCounts(), 0.5)).isNull();
    IntStream.range(0, 98).forEach(_ -> histogram.recordDuration(1_000_000));
    histogram.recordDuration(-1);
    histogram.recordDuration(Long.MAX_VALUE / 2);

    assertThat(LatencyHistogram.findQuantileMillis(histogram.copyCounts(), 0.99)).isEqualTo(1.024);
    assertThat(LatencyHistogram.findQuantileMillis(histogram.copyCounts(), 1))
        .isGreaterThan(59_000);
  }
}
