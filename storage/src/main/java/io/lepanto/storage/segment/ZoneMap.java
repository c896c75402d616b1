package io.lepanto.storage.segment;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.DistinctSketch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one column of some rows contains.
 *
 * @param minimum null, like {@code maximum}, if all values are NULL or some are too long to keep
 */
public record ZoneMap(
    @Nullable Object minimum, @Nullable Object maximum, int nullCount, boolean hasValues) {
  private static final int MAX_BOUND_BYTES = 64;

  /** Summarizes {@code column}; the bounds are omitted if it {@code hasReferences}. */
  public static ZoneMap summarizeColumn(ColumnVector column, boolean hasReferences) {
    if (column instanceof LongVector longs) {
      return summarizeLongs(longs);
    }
    int minimumRow = -1;
    int maximumRow = -1;
    int nullCount = 0;
    for (int row = 0; row < column.getSize(); row++) {
      if (column.isNull(row)) {
        nullCount++;
      } else if (minimumRow < 0) {
        minimumRow = row;
        maximumRow = row;
      } else if (column.compareValues(row, column, maximumRow) > 0) {
        maximumRow = row;
      } else if (column.compareValues(row, column, minimumRow) < 0) {
        minimumRow = row;
      }
    }
    boolean hasValues = minimumRow >= 0;
    if (!hasValues || hasReferences || isLong(column, minimumRow) || isLong(column, maximumRow)) {
      return new ZoneMap(null, null, nullCount, hasValues);
    }
    return new ZoneMap(column.getValue(minimumRow), column.getValue(maximumRow), nullCount, true);
  }

  private static ZoneMap summarizeLongs(LongVector column) {
    long[] values = column.getValues();
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    int nullCount = 0;
    for (int row = 0; row < column.getSize(); row++) {
      boolean isNull = column.mayHaveNulls() && column.isNull(row);
      minimum = Math.min(minimum, isNull ? Long.MAX_VALUE : values[row]);
      maximum = Math.max(maximum, isNull ? Long.MIN_VALUE : values[row]);
      nullCount += isNull ? 1 : 0;
    }
    return minimum <= maximum
        ? new ZoneMap(minimum, maximum, nullCount, true)
        : new ZoneMap(null, null, nullCount, false);
  }

  /** Adds the non-null values of the summarized {@code column} to a {@link DistinctSketch}. */
  public void addToSketch(ColumnVector column, byte[] registers, long[] hashBuffer) {
    if (!hasValues) {
      return;
    }
    if (minimum != null && minimum.equals(maximum)) {
      DistinctSketch.addHash(registers, Hashing.absorbValue(DistinctSketch.SEED, minimum));
      return;
    }
    Arrays.fill(hashBuffer, 0, column.getSize(), DistinctSketch.SEED);
    column.absorbInto(hashBuffer);
    for (int row = 0; row < column.getSize(); row++) {
      if (!column.isNull(row)) {
        DistinctSketch.addHash(registers, hashBuffer[row]);
      }
    }
  }

  public ColumnStatistics createStatistics(byte[] registers) {
    return new ColumnStatistics(minimum, maximum, nullCount, registers);
  }

  private static boolean isLong(ColumnVector column, int row) {
    return column instanceof BytesVector strings && strings.getLengths()[row] > MAX_BOUND_BYTES;
  }

  static ZoneMap read(BinaryReader reader) {
    return new ZoneMap(
        reader.readValue(), reader.readValue(), reader.readVarInt(), reader.readBoolean());
  }

  void write(BinaryWriter writer) {
    writer.writeValue(minimum);
    writer.writeValue(maximum);
    writer.writeVarInt(nullCount);
    writer.writeBoolean(hasValues);
  }
}
