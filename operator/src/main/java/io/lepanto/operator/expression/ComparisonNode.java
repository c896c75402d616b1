package io.lepanto.operator.expression;

import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.operator.function.DecimalArithmetic;
import io.lepanto.operator.function.ValueOrder;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.KeyTypes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Comparator;

/** A comparison. A filter that compares longs with a scalar runs as one range test. */
final class ComparisonNode extends Node {

  private final Expression.ComparisonOperator operator;
  private final Node left;
  private final Node right;
  private final DataType type;
  private final LongVector result;

  /** Compares operands of {@code type}, and puts one that is a scalar on the right. */
  ComparisonNode(
      Expression.ComparisonOperator operator,
      Node left,
      Node right,
      DataType type,
      BufferAllocator buffers) {
    boolean swapsOperands = left instanceof ScalarNode;
    this.operator = swapsOperands ? Comparisons.mirror(operator) : operator;
    this.left = swapsOperands ? right : left;
    this.right = swapsOperands ? left : right;
    this.type = type;
    result = buffers.allocateLongVector();
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    return compare(left.evaluate(frame, rows, count), right.evaluate(frame, rows, count));
  }

  @Override
  int selectRows(Frame frame, int[] rows, int count, int[] output) {
    ColumnVector values = left.evaluate(frame, rows, count);
    if (right instanceof ScalarNode scalar && !Comparisons.comparesNulls(operator)) {
      Object bound = scalar.getValue(frame.context());
      if (bound instanceof Long number) {
        return selectLongs(values, ((LongVector) values).getValues(), number, rows, output);
      } else if (bound instanceof BigDecimal decimal
          && values instanceof DecimalVector decimals
          && decimals.isCompact()
          && decimal.scale() <= decimals.getScale()) {
        BigInteger unscaled = decimal.setScale(decimals.getScale()).unscaledValue();
        if (unscaled.bitLength() < Long.SIZE) {
          return selectLongs(
              values, decimals.getUnscaledValues(), unscaled.longValue(), rows, output);
        }
      }
    }
    return selectRange(compare(values, right.evaluate(frame, rows, count)), 1, 1, rows, output);
  }

  private int selectLongs(
      ColumnVector vector, long[] values, long bound, int[] rows, int[] output) {
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    return switch (operator) {
      case EQUAL, NOT_DISTINCT -> selectRange(vector, values, bound, bound, rows, output);
      case NOT_EQUAL, DISTINCT -> selectRange(vector, values, bound + 1, bound - 1, rows, output);
      case LESS -> bound == min ? 0 : selectRange(vector, values, min, bound - 1, rows, output);
      case LESS_OR_EQUAL -> selectRange(vector, values, min, bound, rows, output);
      case GREATER -> bound == max ? 0 : selectRange(vector, values, bound + 1, max, rows, output);
      case GREATER_OR_EQUAL -> selectRange(vector, values, bound, max, rows, output);
    };
  }

  private LongVector compare(ColumnVector leftValues, ColumnVector rightValues) {
    result.reset(leftValues.getSize());
    int orderMask = Comparisons.getOrderMask(operator);
    if (leftValues instanceof LongVector longs) {
      compareLongs(longs.getValues(), ((LongVector) rightValues).getValues(), orderMask);
    } else if (leftValues instanceof DecimalVector decimals
        && rightValues instanceof DecimalVector other
        && tryAlignScales(decimals, other)) {
      compareLongs(
          decimals.getScale() < other.getScale()
              ? result.getValues()
              : decimals.getUnscaledValues(),
          other.getScale() < decimals.getScale() ? result.getValues() : other.getUnscaledValues(),
          orderMask);
    } else if (leftValues instanceof BytesVector strings
        && KeyTypes.isCanonical(type)
        && Comparisons.testOrder(orderMask, -1) == Comparisons.testOrder(orderMask, 1)) {
      testEquality(strings, (BytesVector) rightValues, orderMask);
    } else {
      compareObjects(leftValues, rightValues, orderMask);
    }
    if (!Comparisons.comparesNulls(operator)) {
      addNulls(leftValues, result);
      addNulls(rightValues, result);
    } else if (leftValues.mayHaveNulls() || rightValues.mayHaveNulls()) {
      for (int index = 0; index < result.getSize(); index++) {
        if (leftValues.isNull(index) || rightValues.isNull(index)) {
          int order = Boolean.compare(leftValues.isNull(index), rightValues.isNull(index));
          result.getValues()[index] = Comparisons.testOrder(orderMask, order);
        }
      }
    }
    return result;
  }

  /**
   * Returns whether both are compact, and stores the one with a smaller scale, at the other's, in
   * the result.
   */
  private boolean tryAlignScales(DecimalVector first, DecimalVector second) {
    return first.hasScaleOf(second)
        || (first.isCompact()
            && second.isCompact()
            && DecimalArithmetic.tryRoundCompact(
                first.getScale() < second.getScale() ? first : second,
                Math.max(first.getScale(), second.getScale()),
                RoundingMode.DOWN,
                result.getValues()));
  }

  private void compareLongs(long[] leftValues, long[] rightValues, int orderMask) {
    ArrayKernels.compareValues(
        leftValues, rightValues, result.getSize(), orderMask, result.getValues());
  }

  /** Decides equality, or inequality, without reading the bytes of values whose lengths differ. */
  private void testEquality(BytesVector leftValues, BytesVector rightValues, int orderMask) {
    long[] output = result.getValues();
    int[] leftLengths = leftValues.getLengths();
    int[] rightLengths = rightValues.getLengths();
    for (int index = 0; index < result.getSize(); index++) {
      boolean isEqual =
          leftLengths[index] == rightLengths[index]
              && !leftValues.isNull(index)
              && !rightValues.isNull(index)
              && leftValues.compareValues(index, rightValues, index) == 0;
      output[index] = Comparisons.testOrder(orderMask, isEqual ? 0 : 1);
    }
  }

  private void compareObjects(ColumnVector leftValues, ColumnVector rightValues, int orderMask) {
    Comparator<Object> comparator =
        KeyTypes.isCanonical(type) ? null : ValueOrder.getComparator(type);
    long[] output = result.getValues();
    for (int index = 0; index < result.getSize(); index++) {
      if (!leftValues.isNull(index) && !rightValues.isNull(index)) {
        int order =
            comparator == null
                ? leftValues.compareValues(index, rightValues, index)
                : comparator.compare(leftValues.getValue(index), rightValues.getValue(index));
        output[index] = Comparisons.testOrder(orderMask, order);
      }
    }
  }
}
