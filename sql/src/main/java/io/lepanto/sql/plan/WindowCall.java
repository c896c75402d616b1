package io.lepanto.sql.plan;

import io.lepanto.sql.function.FunctionSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window function, or an aggregate over a frame.
 *
 * @param filter a boolean column; an aggregate skips the rows in which it is not true
 */
public record WindowCall(
    Column output,
    FunctionSignature function,
    List<Column> arguments,
    @Nullable Column filter,
    Frame frame) {
  /**
   * A function of a value and of constant fractions, which SQL cannot name. It may replace values
   * with any others that give their partition the same percentiles at those fractions.
   */
  public static final String QUANTIZE_FUNCTION = "$quantize";

  /** The most fractions that {@link #QUANTIZE_FUNCTION} takes. */
  public static final int MAX_FRACTION_COUNT = 12;

  public static final Frame WHOLE_PARTITION =
      new Frame(
          FrameUnit.ROWS,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.UNBOUNDED_FOLLOWING, null));

  /** The rows of its partition that a call sees. */
  public record Frame(FrameUnit unit, Bound start, Bound end) {}

  /** What the offset of a bound counts. */
  public enum FrameUnit {
    ROWS,
    RANGE,
    GROUPS
  }

  /**
   * One end of a frame.
   *
   * @param operand for PRECEDING and FOLLOWING: with ROWS and GROUPS the bigint offset, and with
   *     RANGE the sort key after the offset has been added or subtracted, or NULL if that overflows
   */
  public record Bound(BoundKind kind, @Nullable Column operand) {}

  /** The position of a bound relative to the current row, in row order. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}
