package io.lepanto.workload.data;

/**
 * Samples ranks {@code 0} to {@code count - 1} with probability proportional to {@code (rank + 1) ^
 * -exponent}, in constant time. An alias table holds the first 32,768 ranks exactly. One more entry
 * stands for all later ranks, which come from the inverse of the continuous distribution. {@link
 * StrictMath} keeps the samples equal on all platforms. Thread-safe.
 */
public final class ZipfSampler {
  private static final int MAX_TABLE_RANKS = 32_768;

  private final int count;
  private final double exponent;
  private final int tableRanks;
  private final double tailStart;
  private final double tailWeight;
  private final double[] thresholds;
  private final int[] aliases;

  public ZipfSampler(int count, double exponent) {
    this.count = count;
    this.exponent = exponent;
    tableRanks = Math.min(count, MAX_TABLE_RANKS);
    tailStart = integrateWeight(tableRanks + 0.5);
    tailWeight = integrateWeight(count + 0.5) - tailStart;
    thresholds = new double[count > tableRanks ? tableRanks + 1 : tableRanks];
    for (int rank = 0; rank < thresholds.length; rank++) {
      thresholds[rank] = rank < tableRanks ? StrictMath.pow(rank + 1, -exponent) : tailWeight;
    }
    aliases = buildAliases(thresholds);
  }

  public int sampleRank(SeededRandom random) {
    double position = random.nextDouble() * thresholds.length;
    int entry = (int) position;
    int rank = position - entry < thresholds[entry] ? entry : aliases[entry];
    if (rank < tableRanks) {
      return rank;
    }
    double value = invertIntegral(tailStart + random.nextDouble() * tailWeight);
    return Math.clamp(Math.round(value) - 1, tableRanks, count - 1);
  }

  private double integrateWeight(double value) {
    return exponent == 1
        ? StrictMath.log(value)
        : StrictMath.pow(value, 1 - exponent) / (1 - exponent);
  }

  private double invertIntegral(double integral) {
    return exponent == 1
        ? StrictMath.exp(integral)
        : StrictMath.pow(integral * (1 - exponent), 1 / (1 - exponent));
  }

  /** Turns {@code weights} into the thresholds of Vose's alias method, and returns the aliases. */
  private static int[] buildAliases(double[] weights) {
    double totalWeight = 0;
    for (double weight : weights) {
      totalWeight += weight;
    }
    int[] aliases = new int[weights.length];
    int[] lightEntries = new int[weights.length];
    int[] heavyEntries = new int[weights.length];
    int lightCount = 0;
    int heavyCount = 0;
    for (int entry = 0; entry < weights.length; entry++) {
      aliases[entry] = entry;
      weights[entry] *= weights.length / totalWeight;
      if (weights[entry] < 1) {
        lightEntries[lightCount++] = entry;
      } else {
        heavyEntries[heavyCount++] = entry;
      }
    }
    while (lightCount > 0 && heavyCount > 0) {
      int light = lightEntries[--lightCount];
      int heavy = heavyEntries[heavyCount - 1];
      aliases[light] = heavy;
      weights[heavy] -= 1 - weights[light];
      if (weights[heavy] < 1) {
        lightEntries[lightCount++] = heavyEntries[--heavyCount];
      }
    }
    return aliases;
  }
}
