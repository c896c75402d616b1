package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SpareCpuTest {
  private static final int PROCESSOR_COUNT = 2;

  private long nanos;

  @Test
  void addsIdleTimeAndLongWorkAndSubtractsStolenTime() {
    assertThat(measureShare(() -> new CpuTimes(nanos * 3 / 10, nanos / 10))).isBetween(0.34, 0.36);
  }

  @Test
  void reportsAWholeMachineIfItsTimesAreUnknown() {
    assertThat(measureShare(() -> CpuTimes.UNKNOWN)).isEqualTo(0.9);
  }

  /** Returns the share while long work uses a quarter of the machine, and a tenth is reserved. */
  private double measureShare(Supplier<CpuTimes> timesReader) {
    SpareCpu spareCpu = new SpareCpu(timesReader, PROCESSOR_COUNT, nanos);
    for (int sampleCount = 0; sampleCount < 40; sampleCount++) {
      nanos += SpareCpu.SAMPLE_INTERVAL_NANOS;
      spareCpu.addLongWork(SpareCpu.SAMPLE_INTERVAL_NANOS * PROCESSOR_COUNT / 4);
      spareCpu.takeSampleIfDue(nanos);
    }
    return spareCpu.getShare(0.1);
  }
}
