package io.lepanto.common.type;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The 64-bit hash of a key, used for placement, exchanges, hash tables and filters. It decides
 * where rows are stored, so it is part of the on-disk format.
 *
 * <p>The hash of a key starts as {@link #SEED} and absorbs one word for each column.
 */
public final class Hashing {
  public static final long SEED = 0x9e3779b97f4a7c15L;

  /** The word that stands for NULL. */
  public static final long NULL_WORD = 0x5bd1e9955bd1e995L;

  private static final int BRANCH_FREE_DIGIT_COUNT = 4;

  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Hashing() {}

  /** Mixes {@code word} into {@code hash}. For a fixed {@code hash} this is a bijection. */
  public static long absorbWord(long hash, long word) {
    long mixed = hash + word;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  /** Mixes a scalar into {@code hash}, exactly as a vector that holds the scalar does. */
  public static long absorbValue(long hash, @Nullable Object value) {
    long word =
        switch (value) {
          case null -> NULL_WORD;
          case Long number -> number;
          case BigDecimal decimal -> hashDecimal(decimal);
          case ByteString string -> hashBytes(string.getBytes(), 0, string.getLength());
          default -> throw new IllegalArgumentException("not a scalar: " + value.getClass());
        };
    return absorbWord(hash, word);
  }

  public static long hashBytes(byte[] bytes, int offset, int length) {
    long hash = length * SEED;
    int index = offset;
    int end = offset + length;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      hash = absorbWord(hash, (long) LITTLE_ENDIAN_LONG.get(bytes, index));
    }
    if (index + Long.BYTES <= bytes.length) {
      // One load replaces the loop below. Two shifts also yield zero for an empty tail.
      long bigEndianWord = Long.reverseBytes((long) LITTLE_ENDIAN_LONG.get(bytes, index));
      return absorbWord(hash, bigEndianWord >>> 1 >>> (Long.SIZE - 1 - Byte.SIZE * (end - index)));
    }
    long tail = 0;
    for (; index < end; index++) {
      tail = (tail << 8) | (bytes[index] & 0xff);
    }
    return absorbWord(hash, tail);
  }

  /** Returns a word that ignores trailing zeros and, for an integer, is that of the bigint. */
  public static long hashDecimal(long unscaledValue, int scale) {
    // The first digits need no branch, which a tenth of the values would mispredict.
    int stepCount = Math.min(scale, BRANCH_FREE_DIGIT_COUNT);
    int untestedCount = scale - stepCount;
    for (int step = 0; step < stepCount; step++) {
      long quotient = unscaledValue / 10;
      long mask = (Math.abs(unscaledValue - quotient * 10) - 1) >> 63;
      unscaledValue += (quotient - unscaledValue) & mask;
      scale += (int) mask;
    }
    while (untestedCount > 0 && scale > 0 && unscaledValue % 10 == 0) {
      unscaledValue /= 10;
      scale--;
    }
    return unscaledValue + scale * SEED;
  }

  /** Returns the same word as {@link #hashDecimal(long, int)} wherever both apply. */
  public static long hashDecimal(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    BigDecimal normalized = stripped.scale() < 0 ? stripped.setScale(0) : stripped;
    return normalized.unscaledValue().longValue() + normalized.scale() * SEED;
  }
}
