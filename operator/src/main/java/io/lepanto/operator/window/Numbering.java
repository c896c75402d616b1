package io.lepanto.operator.window;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assigns ascending numbers to consecutive indexes, starting at 0. An index of weight w covers w
 * numbers.
 */
final class Numbering {
  /** Every index has weight 1. */
  static final Numbering IDENTITY = new Numbering(null);

  private final long @Nullable [] numbers;

  private Numbering(long @Nullable [] numbers) {
    this.numbers = numbers;
  }

  /** Numbers the indexes from 0 to {@code count}, which have weight 1 unless they are listed. */
  static Numbering createWeighted(int count, int[] weightedIndexes, int[] weights) {
    long[] numbers = new long[count + 1];
    for (int index = 0; index < weightedIndexes.length; index++) {
      numbers[weightedIndexes[index] + 1] = weights[index] - 1L;
    }
    for (int index = 1; index <= count; index++) {
      numbers[index] += numbers[index - 1] + 1;
    }
    return new Numbering(numbers);
  }

  /** Returns the first number that {@code index} covers. */
  long getNumber(int index) {
    return numbers == null ? index : numbers[index];
  }

  /** Returns the index that covers {@code number}, without a search if it is {@code guess}. */
  int findIndex(long number, long guess) {
    if (numbers == null) {
      return (int) number;
    } else if (guess >= 0 && guess < numbers.length && numbers[(int) guess] == number) {
      return (int) guess;
    }
    int index = Arrays.binarySearch(numbers, number);
    return index >= 0 ? index : -index - 2;
  }
}
