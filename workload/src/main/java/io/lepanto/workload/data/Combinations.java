package io.lepanto.workload.data;

/** 6-of-49 combinations as bit masks, in which bit {@code n - 1} stands for the number n. */
public final class Combinations {
  public static final int NUMBER_COUNT = 49;
  public static final int PICK_COUNT = 6;
  public static final int COMBINATION_COUNT = 13_983_816;
  public static final int MIN_PRIZE_MATCHES = 3;

  private static final int[][] BINOMIALS = computeBinomials();

  private Combinations() {}

  public static int countMatches(long numbers, long winningNumbers) {
    return Long.bitCount(numbers & winningNumbers);
  }

  /** Returns the prize of a ticket with at least {@link #MIN_PRIZE_MATCHES} matches. */
  public static long computePrizeCents(int stakeCents, int matchCount) {
    long multiplier =
        switch (matchCount) {
          case 3 -> 2;
          case 4 -> 50;
          case 5 -> 2000;
          default -> 1_000_000;
        };
    return stakeCents * multiplier;
  }

  /** Returns the index of {@code numbers} among all combinations in ascending order of mask. */
  public static int computeIndex(long numbers) {
    int index = 0;
    long remaining = numbers;
    for (int pick = 1; pick <= PICK_COUNT; pick++) {
      index += BINOMIALS[pick][Long.numberOfTrailingZeros(remaining)];
      remaining &= remaining - 1;
    }
    return index;
  }

  /** The inverse of {@link #computeIndex}. */
  public static long computeNumbers(int index) {
    long numbers = 0;
    int remaining = index;
    int bit = NUMBER_COUNT;
    for (int pick = PICK_COUNT; pick >= 1; pick--) {
      do {
        bit--;
      } while (BINOMIALS[pick][bit] > remaining);
      numbers |= 1L << bit;
      remaining -= BINOMIALS[pick][bit];
    }
    return numbers;
  }

  /** Takes six base-49 digits of one random value, and starts again if two are equal. */
  static long sampleUniform(SeededRandom random) {
    while (true) {
      long fraction = random.nextLong();
      long numbers = 0;
      for (int pick = 0; pick < PICK_COUNT; pick++) {
        numbers |= 1L << Math.unsignedMultiplyHigh(fraction, NUMBER_COUNT);
        fraction *= NUMBER_COUNT;
      }
      if (Long.bitCount(numbers) == PICK_COUNT) {
        return numbers;
      }
    }
  }

  /** Returns the mask of one random number that is not in {@code excluded}. */
  static long sampleOtherNumber(SeededRandom random, long excluded) {
    while (true) {
      long number = 1L << random.nextInt(NUMBER_COUNT);
      if ((number & excluded) == 0) {
        return number;
      }
    }
  }

  private static int[][] computeBinomials() {
    int[][] binomials = new int[PICK_COUNT + 1][NUMBER_COUNT];
    for (int n = 0; n < NUMBER_COUNT; n++) {
      binomials[0][n] = 1;
      for (int k = 1; k <= Math.min(n, PICK_COUNT); k++) {
        binomials[k][n] = binomials[k - 1][n - 1] + binomials[k][n - 1];
      }
    }
    return binomials;
  }
}
