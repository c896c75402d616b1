package io.lepanto.common.type;

import java.math.BigDecimal;

/** Operations on scalars: a {@link Long}, {@link BigDecimal} or {@link ByteString}. */
public final class Values {
  private Values() {}

  /** Compares two non-null scalars of the same {@link Representation}. */
  public static int compare(Object left, Object right) {
    return switch (left) {
      case Long value -> value.compareTo((Long) right);
      case BigDecimal value -> value.compareTo((BigDecimal) right);
      case ByteString value -> value.compareTo((ByteString) right);
      default -> throw new IllegalArgumentException("not a scalar: " + left.getClass());
    };
  }

  /**
   * Maps a double to a long with the same SQL order and equality: NaN is the largest value, and
   * negative zero becomes zero.
   */
  public static long encodeDouble(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ ((bits >> 63) & Long.MAX_VALUE);
  }

  /** Inverts {@link #encodeDouble}. */
  public static double decodeDouble(long encoded) {
    return Double.longBitsToDouble(encoded ^ ((encoded >> 63) & Long.MAX_VALUE));
  }
}
