package io.lepanto.operator.filter;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/** The extremes of one key column, which are null if it has no value other than NULL. */
record KeyRange(@Nullable Object minimum, @Nullable Object maximum, boolean hasNull) {
  static final KeyRange EMPTY = new KeyRange(null, null, false);

  /** Returns the range of the values of {@code column} at {@code rows[0, count)}. */
  static KeyRange measureRows(ColumnVector column, int[] rows, int count) {
    int minimumRow = -1;
    int maximumRow = -1;
    boolean hasNull = false;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (column.isNull(row)) {
        hasNull = true;
      } else if (minimumRow < 0) {
        minimumRow = row;
        maximumRow = row;
      } else if (column.compareValues(row, column, minimumRow) < 0) {
        minimumRow = row;
      } else if (column.compareValues(row, column, maximumRow) > 0) {
        maximumRow = row;
      }
    }
    return minimumRow < 0
        ? new KeyRange(null, null, hasNull)
        : new KeyRange(column.getValue(minimumRow), column.getValue(maximumRow), hasNull);
  }

  /** Returns the range of {@code values[0, count)}. */
  static KeyRange measureLongs(long[] values, int count, boolean hasNull) {
    long[] extremes = ArrayKernels.findExtremes(values, count);
    return count == 0
        ? new KeyRange(null, null, hasNull)
        : new KeyRange(extremes[0], extremes[1], hasNull);
  }

  static KeyRange read(BinaryReader reader) {
    return new KeyRange(reader.readValue(), reader.readValue(), reader.readBoolean());
  }

  void write(BinaryWriter writer) {
    writer.writeValue(minimum);
    writer.writeValue(maximum);
    writer.writeBoolean(hasNull);
  }

  KeyRange mergeWith(KeyRange other) {
    return new KeyRange(
        selectExtreme(minimum, other.minimum, -1),
        selectExtreme(maximum, other.maximum, 1),
        hasNull || other.hasNull);
  }

  private static @Nullable Object selectExtreme(
      @Nullable Object left, @Nullable Object right, int sign) {
    return left == null || (right != null && Integer.signum(Values.compare(right, left)) == sign)
        ? right
        : left;
  }
}
