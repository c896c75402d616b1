package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.sql.plan.Expression;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a function of Java values once for each row. */
final class RowKernel implements Kernel {
  /** The longest string or array, in bytes, that a function may build. */
  static final int MAX_VALUE_BYTES = 64 << 20;

  /** A result exists in a builder, as a string and encoded. */
  private static final int RESULT_COPY_COUNT = 3;

  private static final int ROW_WORK_UNITS = 32;

  /** The body of a function. */
  @FunctionalInterface
  interface RowFunction {
    /**
     * Returns null for NULL, a scalar, or a Boolean, Integer, Double, String, byte array, {@link
     * Interval} or list of such values.
     */
    @Nullable Object apply(Arguments arguments);
  }

  /** The body of a function that stores its result itself, and so allocates nothing. */
  @FunctionalInterface
  interface RowWriter {
    void writeResult(Arguments arguments, ColumnVector result, int row);
  }

  /** The body of a function whose result is a long. */
  @FunctionalInterface
  interface LongRowFunction {
    long apply(Arguments arguments);
  }

  private final Arguments arguments;
  private final RowWriter writer;

  RowKernel(List<DataType> argumentTypes, RowFunction function) {
    this(argumentTypes, createScalarWriter(function));
  }

  RowKernel(List<DataType> argumentTypes, RowWriter writer) {
    arguments = new Arguments(argumentTypes);
    this.writer = writer;
  }

  static RowKernel create(Expression.Call call, RowFunction function) {
    return create(call, createScalarWriter(function));
  }

  static RowKernel create(Expression.Call call, RowWriter writer) {
    return new RowKernel(call.arguments().stream().map(Expression::type).toList(), writer);
  }

  static RowWriter createLongWriter(LongRowFunction function) {
    return (call, result, row) -> ((LongVector) result).getValues()[row] = function.apply(call);
  }

  private static RowWriter createScalarWriter(RowFunction function) {
    return (call, result, row) -> result.setValue(row, convertToScalar(function.apply(call)));
  }

  /** Like {@link #checkLength}, and reports the work of the result. Each result is charged once. */
  static int chargeResult(long length) {
    WorkMeter.addWork(checkLength(length));
    return (int) length;
  }

  /**
   * Ends the function before it builds a result of {@code length} bytes that its budgets of work or
   * memory do not cover, and fails with 54000 if that is too long.
   */
  static int checkLength(long length) {
    if (length > MAX_VALUE_BYTES) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length too large: length=%d, limit=%d".formatted(length, MAX_VALUE_BYTES));
    }
    WorkMeter.checkRemainingWork(length);
    AllocationMeter.reserveTemporaryBytes(RESULT_COPY_COUNT * length);
    return (int) length;
  }

  @Override
  public void apply(ColumnVector[] vectors, ColumnVector result, StatementContext context) {
    arguments.bindVectors(vectors, context);
    try {
      for (int row = 0; row < result.getSize(); row++) {
        arguments.addWork(ROW_WORK_UNITS);
        arguments.setRow(row);
        writer.writeResult(arguments, result, row);
      }
    } finally {
      arguments.startResult(); // A cached plan must not retain a large buffer.
    }
    arguments.reportWork();
    AllocationMeter.releaseTemporaryBytes();
  }

  private static @Nullable Object convertToScalar(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Long number -> number;
      case Boolean flag -> flag ? 1L : 0L;
      case Integer number -> (long) number;
      case Double number -> Values.encodeDouble(number);
      case BigDecimal decimal -> Numerics.checkLimits(decimal);
      case Interval interval -> interval.encode();
      case String text -> convertToScalar(ByteString.encodeUtf8(text));
      case byte[] bytes -> convertToScalar(ByteString.wrap(bytes));
      case List<?> elements ->
          convertToScalar(
              ArrayValues.encode(elements.stream().map(RowKernel::convertToScalar).toList()));
      case ByteString bytes -> {
        chargeResult(bytes.getLength());
        yield bytes;
      }
      default -> throw new IllegalArgumentException("not a function result: " + value.getClass());
    };
  }
}
