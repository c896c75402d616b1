package io.lepanto.storage.table;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.segment.KeyEncoder;
import io.lepanto.storage.segment.ZoneMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link ColumnConstraint} that tests zone maps and longs without boxing. Immutable. */
public final class ColumnPredicate {
  private final ColumnConstraint constraint;

  /** For a LONG column, the inclusive lower bounds of the ranges in ascending order; else null. */
  private final long @Nullable [] lows;

  /** At each index, the highest inclusive upper bound of the ranges up to that index. */
  private final long[] highs;

  private final boolean hasOnlyPoints;

  private ColumnPredicate(ColumnConstraint constraint, Representation representation) {
    this.constraint = constraint;
    if (representation != Representation.LONG) {
      lows = null;
      highs = new long[0];
      hasOnlyPoints = false;
      return;
    }
    List<LongRange> ranges = new ArrayList<>(constraint.ranges().size());
    constraint.ranges().forEach(range -> LongRange.addRange(range, ranges));
    ranges.sort(Comparator.comparingLong(LongRange::low));
    lows = ranges.stream().mapToLong(LongRange::low).toArray();
    highs = ranges.stream().mapToLong(LongRange::high).toArray();
    hasOnlyPoints = Arrays.equals(lows, highs);
    for (int index = 1; index < highs.length; index++) {
      highs[index] = Math.max(highs[index], highs[index - 1]);
    }
  }

  private record LongRange(long low, long high) {
    /** Adds the inclusive form of {@code range}, unless it is empty. */
    static void addRange(ValueRange range, List<LongRange> ranges) {
      long low = range.low() == null ? Long.MIN_VALUE : (Long) range.low();
      long high = range.high() == null ? Long.MAX_VALUE : (Long) range.high();
      int lowStep = range.low() != null && !range.includesLow() ? 1 : 0;
      int highStep = range.high() != null && !range.includesHigh() ? 1 : 0;
      boolean isEmpty =
          low > high || Long.compareUnsigned(high - low, lowStep + (long) highStep) < 0;
      if (!isEmpty) {
        ranges.add(new LongRange(low + lowStep, high - highStep));
      }
    }
  }

  public static List<ColumnPredicate> compileConstraint(
      TableSchema schema, ScanConstraint constraint) {
    return constraint.columns().stream()
        .map(
            column ->
                new ColumnPredicate(
                    column, schema.columns().get(column.columnIndex()).representation()))
        .toList();
  }

  public int getColumnIndex() {
    return constraint.columnIndex();
  }

  public boolean isLongColumn() {
    return lows != null;
  }

  boolean allowsValue(@Nullable Object value) {
    return constraint.allowsValue(value);
  }

  /** Returns whether the value at {@code index} of the column's {@code values} is allowed. */
  public boolean allowsRow(ColumnVector values, int index) {
    return (values instanceof LongVector longs && !longs.isNull(index))
        ? overlapsLongs(longs.getValues()[index], longs.getValues()[index])
        : allowsValue(values.getValue(index));
  }

  /** Returns false only if no value that {@code zoneMap} describes is allowed. */
  boolean mayMatch(ZoneMap zoneMap) {
    if (zoneMap.nullCount() > 0 && constraint.allowsNull()) {
      return true;
    }
    if (zoneMap.minimum() instanceof Long minimum && zoneMap.maximum() instanceof Long maximum) {
      return overlapsLongs(minimum, maximum);
    }
    return (zoneMap.minimum() == null || zoneMap.maximum() == null)
        ? zoneMap.hasValues() && !constraint.ranges().isEmpty()
        : constraint.overlaps(zoneMap.minimum(), zoneMap.maximum());
  }

  /** Returns false only if no value in a page of the block of a LONG column is allowed. */
  public boolean mayMatchPage(byte[] block, int page) {
    long minimum = ColumnBlock.getMinimum(block, page);
    long maximum = ColumnBlock.getMaximum(block, page);
    return (constraint.allowsNull() && ColumnBlock.getNullCount(block, page) > 0)
        || (minimum <= maximum && overlapsLongs(minimum, maximum));
  }

  /**
   * Returns whether all its ranges are single longs, and at most {@code maxCount} lie in the zone.
   */
  public boolean hasOnlyPoints(ZoneMap zoneMap, int maxCount) {
    return hasOnlyPoints
        && zoneMap.minimum() instanceof Long minimum
        && zoneMap.maximum() instanceof Long maximum
        && findRange(maximum) - findRange(minimum) < maxCount;
  }

  /**
   * Passes on each index of the ascending {@code values[0, count)} that holds one of its points.
   */
  public void findPoints(long[] values, int count, IntConsumer indexes) {
    int index = 0;
    for (int range = findRange(values[0]); range < highs.length && index < count; range++) {
      long point = highs[range];
      index = KeyEncoder.findFirst(index, count, probed -> values[probed] >= point);
      while (index < count && values[index] == point) {
        indexes.accept(index++);
      }
    }
  }

  /** Returns the first range that ends at or above {@code value}, or their number. */
  private int findRange(long value) {
    return KeyEncoder.findFirst(0, highs.length, range -> highs[range] >= value);
  }

  /** Returns true only if one range allows every non-null value of a LONG column's zone map. */
  public boolean coversBounds(ZoneMap zoneMap) {
    return zoneMap.minimum() instanceof Long minimum
        && zoneMap.maximum() instanceof Long maximum
        && overlapsLongs(maximum, minimum);
  }

  /**
   * Returns whether a range starts at or below {@code maximum} and ends at or above {@code
   * minimum}.
   */
  private boolean overlapsLongs(long minimum, long maximum) {
    long[] bounds = requireNonNull(lows);
    if (bounds.length == 1) {
      return bounds[0] <= maximum && highs[0] >= minimum;
    }
    int rangeCount = KeyEncoder.findFirst(0, bounds.length, index -> bounds[index] > maximum);
    return rangeCount > 0 && highs[rangeCount - 1] >= minimum;
  }
}
