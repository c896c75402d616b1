package io.lepanto.sql.catalog;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sequence. Its state is a counter outside the catalog that only grows, and {@link #findValue}
 * maps each index of that counter to a value. So {@code setval} and RESTART start a new counter.
 *
 * @param version a new, never reused id at every change of the definition
 * @param id its OID, which never changes
 */
public record SequenceDescriptor(
    String name, long version, long id, Parameters parameters, Origin origin) implements Relation {
  private static final List<ColumnDescriptor> COLUMNS =
      List.of(
          new ColumnDescriptor("last_value", DataType.BIGINT, false, null, false),
          new ColumnDescriptor("log_cnt", DataType.BIGINT, false, null, false),
          new ColumnDescriptor("is_called", DataType.BOOLEAN, false, null, false));

  /** The options of CREATE SEQUENCE. */
  public record Parameters(
      DataType type,
      long start,
      long increment,
      long minValue,
      long maxValue,
      long cacheSize,
      boolean cycles) {
    /**
     * Fails with 22023 unless {@code value}, that of the option {@code name}, is within the bounds.
     */
    public void checkRange(String name, long value) {
      if (value < minValue || value > maxValue) {
        throw new DatabaseException(
            SqlState.INVALID_PARAMETER_VALUE,
            value < minValue
                ? "%s value (%d) cannot be less than MINVALUE (%d)".formatted(name, value, minValue)
                : "%s value (%d) cannot be greater than MAXVALUE (%d)"
                    .formatted(name, value, maxValue));
      }
    }

    /** Returns all options but the type. */
    public String formatSql() {
      return "START %d INCREMENT %d MINVALUE %d MAXVALUE %d CACHE %d%s"
          .formatted(start, increment, minValue, maxValue, cacheSize, cycles ? " CYCLE" : "");
    }
  }

  /**
   * Where a counter begins.
   *
   * @param isCalled whether index 0 yields the successor of {@code value} instead of {@code value}
   */
  public record Origin(long counterId, long value, boolean isCalled) {}

  @Override
  public List<ColumnDescriptor> columns() {
    return COLUMNS;
  }

  public SequenceDescriptor withVersion(long newVersion) {
    return new SequenceDescriptor(name, newVersion, id, parameters, origin);
  }

  /**
   * Returns this sequence after {@code setval}. {@code newId} names its version and its counter.
   */
  public SequenceDescriptor withValue(long value, boolean isCalled, long newId) {
    return new SequenceDescriptor(name, newId, id, parameters, new Origin(newId, value, isCalled));
  }

  /** Returns the value for an index of the counter, or null if the sequence has ended before it. */
  public @Nullable Long findValue(long index) {
    long stepCount = index + (origin.isCalled ? 1 : 0);
    long remainingCount = countSuccessors(origin.value);
    if (Long.compareUnsigned(stepCount, remainingCount) <= 0) {
      return origin.value + stepCount * parameters.increment;
    } else if (!parameters.cycles) {
      return null;
    }
    long first = parameters.increment > 0 ? parameters.minValue : parameters.maxValue;
    return first + ((stepCount - remainingCount - 1) % countValues()) * parameters.increment;
  }

  /** Returns the state after {@code indexCount} calls of {@code nextval}, including failed ones. */
  public Origin getPosition(long indexCount) {
    long lastValue = origin.value + countSuccessors(origin.value) * parameters.increment;
    return indexCount == 0
        ? origin
        : new Origin(
            origin.counterId,
            Objects.requireNonNullElse(findValue(indexCount - 1), lastValue),
            true);
  }

  /** Returns the number of values in one cycle, up to {@link Long#MAX_VALUE}. */
  public long countValues() {
    long count =
        1 + countSuccessors(parameters.increment > 0 ? parameters.minValue : parameters.maxValue);
    return count > 0 ? count : Long.MAX_VALUE;
  }

  /** Returns the unsigned number of values between {@code value} and the end of its cycle. */
  private long countSuccessors(long value) {
    return parameters.increment > 0
        ? Long.divideUnsigned(parameters.maxValue - value, parameters.increment)
        : Long.divideUnsigned(value - parameters.minValue, -parameters.increment);
  }
}
