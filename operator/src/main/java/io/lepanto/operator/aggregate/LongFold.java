package io.lepanto.operator.aggregate;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;

/** An associative operation on longs, with one loop for each so that no call is left per row. */
enum LongFold {
  SUM(0) {
    @Override
    void foldGroups(long[] states, int[] groups, long[] values, int count) {
      try {
        for (int row = 0; row < count; row++) {
          states[groups[row]] = Math.addExact(states[groups[row]], values[row]);
        }
      } catch (ArithmeticException _) {
        throw Numerics.createOutOfRangeError(TypeKind.BIGINT);
      }
    }

    @Override
    long foldAll(long state, long[] values, int count) {
      try {
        if (areAllSmall(values, count)) {
          return Math.addExact(state, ArrayKernels.sumValues(values, count));
        }
        for (int row = 0; row < count; row++) {
          state = Math.addExact(state, values[row]);
        }
        return state;
      } catch (ArithmeticException _) {
        throw Numerics.createOutOfRangeError(TypeKind.BIGINT);
      }
    }
  },

  /** The sum of values encoded by {@link Values#encodeDouble}. */
  DOUBLE_SUM(Values.encodeDouble(0)) {
    @Override
    void foldGroups(long[] states, int[] groups, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        states[groups[row]] = addDoubles(states[groups[row]], values[row]);
      }
    }

    @Override
    long foldAll(long state, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        state = addDoubles(state, values[row]);
      }
      return state;
    }
  },

  MIN(Long.MAX_VALUE) {
    @Override
    void foldGroups(long[] states, int[] groups, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        states[groups[row]] = Math.min(states[groups[row]], values[row]);
      }
    }

    @Override
    long foldAll(long state, long[] values, int count) {
      return Math.min(state, ArrayKernels.findMinimum(values, count));
    }
  },

  MAX(Long.MIN_VALUE) {
    @Override
    void foldGroups(long[] states, int[] groups, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        states[groups[row]] = Math.max(states[groups[row]], values[row]);
      }
    }

    @Override
    long foldAll(long state, long[] values, int count) {
      return Math.max(state, ArrayKernels.findMaximum(values, count));
    }
  },

  BIT_AND(-1) {
    @Override
    void foldGroups(long[] states, int[] groups, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        states[groups[row]] &= values[row];
      }
    }

    @Override
    long foldAll(long state, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        state &= values[row];
      }
      return state;
    }
  },

  BIT_OR(0) {
    @Override
    void foldGroups(long[] states, int[] groups, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        states[groups[row]] |= values[row];
      }
    }

    @Override
    long foldAll(long state, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        state |= values[row];
      }
      return state;
    }
  },

  BIT_XOR(0) {
    @Override
    void foldGroups(long[] states, int[] groups, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        states[groups[row]] ^= values[row];
      }
    }

    @Override
    long foldAll(long state, long[] values, int count) {
      for (int row = 0; row < count; row++) {
        state ^= values[row];
      }
      return state;
    }
  };

  private final long identity;

  LongFold(long identity) {
    this.identity = identity;
  }

  long getIdentity() {
    return identity;
  }

  /** Folds {@code values[i]} into {@code states[groups[i]]} for each i below {@code count}. */
  abstract void foldGroups(long[] states, int[] groups, long[] values, int count);

  /** Returns {@code state} after folding {@code values[0, count)} into it. */
  abstract long foldAll(long state, long[] values, int count);

  /** Returns true only if the sum of {@code values[0, count)} cannot overflow. */
  static boolean areAllSmall(long[] values, int count) {
    long[] extremes = ArrayKernels.findExtremes(values, count);
    long magnitudeBits = Math.max(0, extremes[1]) | Math.max(0, ~extremes[0]);
    return Long.numberOfLeadingZeros(magnitudeBits) + Integer.numberOfLeadingZeros(count)
        > Integer.SIZE;
  }

  static DatabaseException createFloatOverflowError() {
    return new DatabaseException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
  }

  private static long addDoubles(long encodedLeft, long encodedRight) {
    double left = Values.decodeDouble(encodedLeft);
    double right = Values.decodeDouble(encodedRight);
    double sum = left + right;
    if (Double.isInfinite(sum) && Double.isFinite(left) && Double.isFinite(right)) {
      throw createFloatOverflowError();
    }
    return Values.encodeDouble(sum);
  }
}
