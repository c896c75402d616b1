package io.lepanto.operator.window;

import static io.lepanto.common.type.DataType.BIGINT;
import static io.lepanto.common.type.DataType.DOUBLE;
import static io.lepanto.common.type.DataType.INTEGER;
import static io.lepanto.common.type.DataType.UNKNOWN;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/** The window functions that are not aggregates. */
public final class WindowFunctions {
  private static final Map<FunctionSignature, Implementation> IMPLEMENTATIONS =
      new LinkedHashMap<>();

  /** Appends the result of a call for each target of a block. */
  @FunctionalInterface
  private interface Implementation {
    void appendResults(WindowBlock block, WindowCall call, ColumnVector results);
  }

  static {
    registerRanking("row_number", BIGINT, block -> row -> countPrecedingRows(block, row) + 1);
    registerRanking(
        "rank", BIGINT, block -> row -> countPrecedingRows(block, block.getPeerStart(row)) + 1L);
    registerRanking("dense_rank", BIGINT, block -> row -> block.countPrecedingGroups(row) + 1L);
    registerRanking(
        "percent_rank",
        DOUBLE,
        block ->
            row ->
                encodeRatio(
                    countPrecedingRows(block, block.getPeerStart(row)),
                    Math.max(1, block.getPartitionSize(row) - 1)));
    registerRanking(
        "cume_dist",
        DOUBLE,
        block ->
            row ->
                encodeRatio(
                    block.countRows(block.getPartitionStart(row), block.getPeerEnd(row)),
                    block.getPartitionSize(row)));
    List<DataType> quantizeTypes = new ArrayList<>(List.of(UNKNOWN));
    for (int count = 0; count < WindowCall.MAX_FRACTION_COUNT; count++) {
      quantizeTypes.add(DOUBLE);
      register(
          WindowCall.QUANTIZE_FUNCTION,
          List.copyOf(quantizeTypes),
          UNKNOWN,
          (block, call, results) ->
              results.appendRange(
                  block.getColumn(call.arguments().getFirst()),
                  block.getTargetStart(),
                  block.getTargetEnd() - block.getTargetStart()));
    }
    register("ntile", List.of(INTEGER), INTEGER, WindowFunctions::appendTiles);
    for (List<DataType> types :
        List.of(List.of(UNKNOWN), List.of(UNKNOWN, INTEGER), List.of(UNKNOWN, INTEGER, UNKNOWN))) {
      register(
          "lag",
          types,
          UNKNOWN,
          (block, call, results) -> appendShiftedValues(block, call, -1, results));
      register(
          "lead",
          types,
          UNKNOWN,
          (block, call, results) -> appendShiftedValues(block, call, 1, results));
    }
    register(
        "first_value",
        List.of(UNKNOWN),
        UNKNOWN,
        (block, call, results) -> appendFrameValues(block, call, false, results));
    register(
        "nth_value",
        List.of(UNKNOWN, INTEGER),
        UNKNOWN,
        (block, call, results) -> appendFrameValues(block, call, false, results));
    register(
        "last_value",
        List.of(UNKNOWN),
        UNKNOWN,
        (block, call, results) -> appendFrameValues(block, call, true, results));
  }

  private WindowFunctions() {}

  public static List<FunctionSignature> getSignatures() {
    return List.copyOf(IMPLEMENTATIONS.keySet());
  }

  /** Returns the result of {@code call} for each target of {@code block}. */
  static ColumnVector evaluateCall(WindowBlock block, WindowCall call) {
    ColumnVector results = ColumnVector.create(call.output().type().getRepresentation());
    requireNonNull(IMPLEMENTATIONS.get(call.function()), call.function().name())
        .appendResults(block, call, results);
    return results;
  }

  /** Returns whether {@code call} reads values from other rows than the current one. */
  static boolean readsValues(WindowCall call) {
    return call.function().resultType().equals(UNKNOWN);
  }

  private static long countPrecedingRows(WindowBlock block, int row) {
    return block.countRows(block.getPartitionStart(row), row);
  }

  private static long encodeRatio(long numerator, long denominator) {
    return Values.encodeDouble((double) numerator / denominator);
  }

  /** The first {@code size % tileCount} tiles have one row more than the others. */
  private static void appendTiles(WindowBlock block, WindowCall call, ColumnVector results) {
    LongVector tileCounts = (LongVector) block.getColumn(call.arguments().getFirst());
    for (int row = block.getTargetStart(); row < block.getTargetEnd(); row++) {
      int firstRow = block.getPartitionStart(row);
      if (tileCounts.isNull(firstRow)) {
        results.appendNull();
        continue;
      }
      long tileCount =
          checkPositive(
              tileCounts.getValues()[firstRow],
              "ntile",
              SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION);
      long smallSize = block.getPartitionSize(row) / tileCount;
      long largeCount = block.getPartitionSize(row) % tileCount;
      long position = countPrecedingRows(block, row);
      boolean isInLargeTile = position < largeCount * (smallSize + 1);
      ((LongVector) results)
          .appendLong(
              1
                  + (isInLargeTile
                      ? position / (smallSize + 1)
                      : (position - largeCount) / smallSize));
    }
  }

  private static void appendShiftedValues(
      WindowBlock block, WindowCall call, int direction, ColumnVector results) {
    ColumnVector values = block.getColumn(call.arguments().getFirst());
    LongVector offsets = getPositions(block, call);
    ColumnVector defaults =
        call.arguments().size() > 2 ? block.getColumn(call.arguments().get(2)) : null;
    for (int row = block.getTargetStart(); row < block.getTargetEnd(); row++) {
      long distance = direction * offsets.getValues()[row];
      if (offsets.isNull(row)) {
        results.appendNull();
      } else if (distance >= -countPrecedingRows(block, row)
          && distance < block.countRows(row, block.getPartitionEnd(row))) {
        results.appendFrom(values, block.moveByRows(row, distance));
      } else if (defaults != null) {
        results.appendFrom(defaults, row);
      } else {
        results.appendNull();
      }
    }
  }

  private static void appendFrameValues(
      WindowBlock block, WindowCall call, boolean countsFromEnd, ColumnVector results) {
    ColumnVector values = block.getColumn(call.arguments().getFirst());
    LongVector positions = getPositions(block, call);
    WindowBlock.Frames frames = block.computeFrames(call.frame());
    for (int row = block.getTargetStart(); row < block.getTargetEnd(); row++) {
      int start = frames.starts()[row - block.getTargetStart()];
      int end = frames.ends()[row - block.getTargetStart()];
      long position = positions.getValues()[row];
      if (positions.isNull(row)
          || checkPositive(position, "nth_value", SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION)
              > block.countRows(start, end)) {
        results.appendNull();
      } else {
        results.appendFrom(
            values,
            countsFromEnd
                ? block.moveByRows(end, -position)
                : block.moveByRows(start, position - 1));
      }
    }
  }

  /** Returns the second argument, which defaults to 1. */
  private static LongVector getPositions(WindowBlock block, WindowCall call) {
    if (call.arguments().size() > 1) {
      return (LongVector) block.getColumn(call.arguments().get(1));
    }
    LongVector ones = new LongVector();
    ones.fill(1L, block.getRows().getRowCount());
    return ones;
  }

  private static long checkPositive(long argument, String functionName, SqlState sqlState) {
    if (argument <= 0) {
      throw new DatabaseException(
          sqlState, "argument of " + functionName + " must be greater than zero");
    }
    return argument;
  }

  private static void registerRanking(
      String name, DataType resultType, Function<WindowBlock, IntToLongFunction> rankings) {
    register(
        name,
        List.of(),
        resultType,
        (block, _, results) -> {
          IntToLongFunction ranking = rankings.apply(block);
          for (int row = block.getTargetStart(); row < block.getTargetEnd(); row++) {
            ((LongVector) results).appendLong(ranking.applyAsLong(row));
          }
        });
  }

  private static void register(
      String name,
      List<DataType> argumentTypes,
      DataType resultType,
      Implementation implementation) {
    IMPLEMENTATIONS.put(
        new FunctionSignature(
            name,
            FunctionSignature.Kind.WINDOW,
            argumentTypes,
            resultType,
            false,
            FunctionSignature.Volatility.IMMUTABLE),
        implementation);
  }
}
