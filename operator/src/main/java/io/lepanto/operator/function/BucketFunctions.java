package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** {@code width_bucket}: the bucket of a value among equal ones between two bounds. */
final class BucketFunctions {
  private BucketFunctions() {}

  static void define(Definitions functions) {
    functions.define(
        "width_bucket(numeric, numeric, numeric, int4) int4", BucketFunctions::findDecimalBucket);
    functions.define(
        "width_bucket(float8, float8, float8, int4) int4", BucketFunctions::findFloatBucket);
  }

  private static int findDecimalBucket(Arguments call) {
    BigDecimal width = call.getDecimal(2).subtract(call.getDecimal(1));
    int count = getBucketCount(call, width.signum() == 0);
    BigDecimal scaledDistance =
        call.getDecimal(0).subtract(call.getDecimal(1)).multiply(BigDecimal.valueOf(count));
    return convertToBucket(
        (long) scaledDistance.divide(width, 0, RoundingMode.FLOOR).doubleValue(), count);
  }

  private static int findFloatBucket(Arguments call) {
    double value = call.getDouble(0);
    double start = call.getDouble(1);
    double end = call.getDouble(2);
    checkArgument(!Double.isNaN(value), "operand cannot be NaN");
    checkArgument(
        Double.isFinite(start) && Double.isFinite(end), "lower and upper bounds must be finite");
    int count = getBucketCount(call, start == end);
    if (start < end ? value < start : value > start) {
      return 0;
    } else if (start < end ? value >= end : value <= end) {
      return convertToBucket(count, count);
    }
    // Halving keeps the distance between the bounds finite.
    double factor = Double.isInfinite(end - start) ? 0.5 : 1;
    double share = (value * factor - start * factor) / (end * factor - start * factor);
    return convertToBucket(Math.min((long) (count * share), count - 1L), count);
  }

  private static int getBucketCount(Arguments call, boolean hasEqualBounds) {
    checkArgument(call.getInt(3) > 0, "count must be greater than zero");
    checkArgument(!hasEqualBounds, "lower bound cannot equal upper bound");
    return call.getInt(3);
  }

  /** Numbers the buckets from 1, with 0 before the first and {@code count + 1} after the last. */
  private static int convertToBucket(long bucketIndex, int count) {
    int bucket = Math.clamp(bucketIndex, -1, count) + 1;
    if (bucket < 0) {
      throw Numerics.createOutOfRangeError(TypeKind.INTEGER);
    }
    return bucket;
  }

  private static void checkArgument(boolean isValid, String message) {
    if (!isValid) {
      throw new DatabaseException(SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, message);
    }
  }
}
