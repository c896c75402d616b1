package io.lepanto.common.table;

import io.lepanto.common.type.Values;
import org.jspecify.annotations.Nullable;

/** An interval of non-null scalars. A null bound is unbounded. */
public record ValueRange(
    @Nullable Object low, boolean includesLow, @Nullable Object high, boolean includesHigh) {

  public static ValueRange createPoint(Object value) {
    return new ValueRange(value, true, value, true);
  }

  /** Returns the only value of this range, or null if it is not a point. */
  public @Nullable Object getPoint() {
    boolean isClosed = includesLow && includesHigh;
    return isClosed && low != null && high != null && Values.compare(low, high) == 0 ? low : null;
  }

  /** Returns whether this range intersects the closed interval {@code [minimum, maximum]}. */
  public boolean overlaps(Object minimum, Object maximum) {
    return (low == null || Values.compare(low, maximum) < (includesLow ? 1 : 0))
        && (high == null || Values.compare(minimum, high) < (includesHigh ? 1 : 0));
  }
}
