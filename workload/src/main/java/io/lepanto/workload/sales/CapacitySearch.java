package io.lepanto.workload.sales;

import io.lepanto.workload.data.DatasetParameters;

/**
 * Chooses the rates that find the highest sustained one: it moves by a constant factor until one
 * rate has been sustained and one has not, and then bisects between them.
 */
public final class CapacitySearch {
  private static final double STEP_FACTOR = 1.4;
  private static final double RESOLUTION = 1.1;
  private static final int RATE_UNIT = 100;

  private final int firstRate;
  private final int maxRate;
  private int highestSustainedRate;
  private int lowestFailedRate;

  public CapacitySearch(int firstRate, int maxRate) {
    DatasetParameters.checkRange("rate", firstRate, RATE_UNIT, maxRate);
    this.firstRate = firstRate;
    this.maxRate = maxRate;
  }

  /** Returns the rate to try next, or 0 if the search has ended. */
  public int chooseRate() {
    if (lowestFailedRate == 0) {
      int rate = Math.min(maxRate, roundUp(highestSustainedRate * STEP_FACTOR));
      return highestSustainedRate == 0 ? firstRate : rate > highestSustainedRate ? rate : 0;
    }
    if (highestSustainedRate == 0) {
      return (int) (lowestFailedRate / STEP_FACTOR) / RATE_UNIT * RATE_UNIT;
    }
    int rate = roundUp(Math.sqrt((double) highestSustainedRate * lowestFailedRate));
    return lowestFailedRate > highestSustainedRate * RESOLUTION && rate < lowestFailedRate
        ? rate
        : 0;
  }

  public void recordTrial(int rate, boolean isSustained) {
    if (isSustained) {
      highestSustainedRate = Math.max(highestSustainedRate, rate);
    } else {
      lowestFailedRate = rate;
    }
  }

  /** Returns 0 if no rate has been sustained. */
  public int getHighestSustainedRate() {
    return highestSustainedRate;
  }

  private static int roundUp(double rate) {
    return (int) Math.ceil(rate / RATE_UNIT) * RATE_UNIT;
  }
}
