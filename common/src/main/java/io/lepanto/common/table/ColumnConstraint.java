package io.lepanto.common.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that one column of a table may have: a union of ranges, and possibly NULL. */
public record ColumnConstraint(int columnIndex, List<ValueRange> ranges, boolean allowsNull) {
  public ColumnConstraint {
    ranges = List.copyOf(ranges);
  }

  /** Returns whether a scalar, or NULL for null, satisfies this constraint. */
  public boolean allowsValue(@Nullable Object value) {
    return value == null ? allowsNull : overlaps(value, value);
  }

  /** Returns whether a value in {@code [minimum, maximum]} can satisfy this constraint. */
  public boolean overlaps(Object minimum, Object maximum) {
    for (ValueRange range : ranges) {
      if (range.overlaps(minimum, maximum)) {
        return true;
      }
    }
    return false;
  }
}
