package io.lepanto.operator.expression;

import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.function.Kernel;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.function.ValueOrder;
import io.lepanto.sql.plan.Expression;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kernels of the predicates that need no control over which rows their operands see. */
final class PredicateKernels {
  private PredicateKernels() {}

  static void negate(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    long[] values = ((LongVector) arguments[0]).getValues();
    long[] output = ((LongVector) result).getValues();
    for (int index = 0; index < result.getSize(); index++) {
      output[index] = values[index] ^ 1;
    }
  }

  /** Returns the kernel that compares its first argument with each element of its second. */
  static Kernel createArrayAny(Expression.ArrayAny any) {
    Comparator<Object> comparator = ValueOrder.getComparator(any.operand().type());
    int orderMask = Comparisons.getOrderMask(any.operator());
    return (arguments, result, _) -> {
      for (int row = 0; row < result.getSize(); row++) {
        Long outcome = null;
        if (arguments[1].getValue(row) instanceof ByteString array) {
          outcome =
              compareElements(
                  arguments[0].getValue(row), ArrayValues.decode(array), comparator, orderMask);
        }
        result.setValue(row, outcome);
      }
    };
  }

  /** Returns the kernel that tests whether its first argument equals one of the others. */
  static Kernel createInList(DataType type) {
    Comparator<Object> comparator = ValueOrder.getComparator(type);
    int orderMask = Comparisons.getOrderMask(Expression.ComparisonOperator.EQUAL);
    return (arguments, result, _) -> {
      RowBatch batch = new RowBatch(arguments, result.getSize());
      for (int row = 0; row < result.getSize(); row++) {
        List<@Nullable Object> values = batch.getRow(row);
        result.setValue(
            row,
            compareElements(
                values.getFirst(), values.subList(1, values.size()), comparator, orderMask));
      }
    };
  }

  private static @Nullable Long compareElements(
      @Nullable Object value,
      List<@Nullable Object> elements,
      Comparator<Object> comparator,
      int orderMask) {
    Long outcome = 0L;
    for (Object element : elements) {
      if (value == null || element == null) {
        outcome = null;
      } else if (Comparisons.testOrder(orderMask, comparator.compare(value, element)) == 1) {
        return 1L;
      }
    }
    return outcome;
  }
}
