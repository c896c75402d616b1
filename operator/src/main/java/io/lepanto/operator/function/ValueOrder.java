package io.lepanto.operator.function;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.json.JsonValue;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;
import io.lepanto.sql.plan.KeyTypes;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The SQL order of scalars. It is the order of their representation, except that intervals of equal
 * span, texts that differ in their padding, jsonb with equal numbers, and arrays of such values or
 * of equal numerics, are equal even if their bytes differ.
 */
public final class ValueOrder {
  private ValueOrder() {}

  public static Comparator<Object> getComparator(DataType type) {
    if (KeyTypes.isCanonical(type)) {
      return Values::compare;
    } else if (type.equals(DataType.PADDED_CHAR)) {
      return Comparator.comparing(text -> Casts.removePadding((ByteString) text));
    } else if (type.kind() == TypeKind.JSONB) {
      return Comparator.comparing(value -> JsonValue.wrapScalar(value, true).encodeSortKey());
    } else if (type.kind() == TypeKind.INTERVAL) {
      return (left, right) ->
          Arrays.compareUnsigned(
              ((ByteString) left).getBytes(),
              0,
              Interval.SPAN_BYTES,
              ((ByteString) right).getBytes(),
              0,
              Interval.SPAN_BYTES);
    }
    Comparator<Object> elementOrder = getElementComparator(type);
    return (left, right) ->
        Arrays.compare(decode(left), decode(right), Comparator.nullsLast(elementOrder));
  }

  static Comparator<Object> getElementComparator(DataType arrayType) {
    return getComparator(requireNonNull(arrayType.elementType()));
  }

  private static Object[] decode(Object array) {
    return ArrayValues.decode((ByteString) array).toArray();
  }
}
