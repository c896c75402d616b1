package io.lepanto.operator.expression;

import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Values;
import io.lepanto.sql.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A set of scalars of one representation: ascending, disjoint, non-empty ranges, and NULL. */
record ValueSet(List<ValueRange> ranges, boolean hasNull) {
  static final ValueSet EMPTY = new ValueSet(List.of(), false);
  static final ValueSet NULL = new ValueSet(List.of(), true);
  static final ValueSet NOT_NULL =
      new ValueSet(List.of(new ValueRange(null, false, null, false)), false);

  /** Returns the set of the non-null {@code values}. */
  static ValueSet createPoints(List<? extends @Nullable Object> values) {
    Set<Object> points = new TreeSet<>(Values::compare);
    values.stream().filter(Objects::nonNull).forEach(points::add);
    return new ValueSet(points.stream().map(ValueRange::createPoint).toList(), false);
  }

  /** Returns the values for which {@code value operator bound} is {@code expected}. */
  static ValueSet createComparison(
      Expression.ComparisonOperator operator, @Nullable Object bound, boolean expected) {
    int orderMask = Comparisons.getOrderMask(operator);
    orderMask = expected ? orderMask : ~orderMask;
    boolean allowsLess = Comparisons.testOrder(orderMask, -1) == 1;
    boolean allowsEqual = Comparisons.testOrder(orderMask, 0) == 1;
    boolean allowsGreater = Comparisons.testOrder(orderMask, 1) == 1;
    boolean comparesNulls = Comparisons.comparesNulls(operator);
    if (bound == null) {
      return !comparesNulls ? EMPTY : allowsEqual ? NULL : NOT_NULL;
    }
    ValueRange below = new ValueRange(null, false, bound, allowsEqual);
    ValueRange above = new ValueRange(bound, allowsEqual, null, false);
    if (allowsLess && allowsGreater) {
      return new ValueSet(List.of(below, above), comparesNulls);
    }
    return new ValueSet(
        List.of(allowsLess ? below : allowsGreater ? above : ValueRange.createPoint(bound)), false);
  }

  static ValueSet createUnion(List<ValueSet> sets) {
    List<ValueRange> merged = new ArrayList<>();
    for (ValueRange range :
        sets.stream().flatMap(set -> set.ranges.stream()).sorted(ValueSet::compareLows).toList()) {
      if (merged.isEmpty() || !isOrdered(range, merged.getLast())) {
        merged.add(range);
      } else if (compareHighs(range, merged.getLast()) > 0) {
        merged.add(combineBounds(merged.removeLast(), range));
      }
    }
    return new ValueSet(merged, sets.stream().anyMatch(ValueSet::hasNull));
  }

  ValueSet intersect(ValueSet other) {
    List<ValueRange> common = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    while (index < ranges.size() && otherIndex < other.ranges.size()) {
      ValueRange range = ranges.get(index);
      ValueRange otherRange = other.ranges.get(otherIndex);
      ValueRange startsLast = compareLows(range, otherRange) >= 0 ? range : otherRange;
      ValueRange endsFirst = otherRange;
      if (compareHighs(range, otherRange) <= 0) {
        endsFirst = range;
        index++;
      } else {
        otherIndex++;
      }
      if (isOrdered(startsLast, endsFirst)) {
        common.add(combineBounds(startsLast, endsFirst));
      }
    }
    return new ValueSet(common, hasNull && other.hasNull);
  }

  private static ValueRange combineBounds(ValueRange lowSource, ValueRange highSource) {
    return new ValueRange(
        lowSource.low(), lowSource.includesLow(), highSource.high(), highSource.includesHigh());
  }

  /** Returns whether the low bound of one range and the high bound of another enclose a value. */
  private static boolean isOrdered(ValueRange lowSource, ValueRange highSource) {
    if (lowSource.low() == null || highSource.high() == null) {
      return true;
    }
    int order = Values.compare(lowSource.low(), highSource.high());
    return order < 0 || (order == 0 && lowSource.includesLow() && highSource.includesHigh());
  }

  private static int compareLows(ValueRange left, ValueRange right) {
    if (left.low() == null || right.low() == null) {
      return Boolean.compare(left.low() != null, right.low() != null);
    }
    int order = Values.compare(left.low(), right.low());
    return order != 0 ? order : Boolean.compare(right.includesLow(), left.includesLow());
  }

  private static int compareHighs(ValueRange left, ValueRange right) {
    if (left.high() == null || right.high() == null) {
      return Boolean.compare(left.high() == null, right.high() == null);
    }
    int order = Values.compare(left.high(), right.high());
    return order != 0 ? order : Boolean.compare(left.includesHigh(), right.includesHigh());
  }
}
