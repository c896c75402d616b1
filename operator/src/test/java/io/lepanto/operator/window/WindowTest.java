package io.lepanto.operator.window;

import static io.lepanto.operator.TestContext.assertSameRows;
import static io.lepanto.operator.TestContext.collectRows;
import static io.lepanto.operator.TestContext.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.TestContext;
import io.lepanto.operator.aggregate.AggregateFunctions;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.sql.plan.WindowCall;
import io.lepanto.sql.plan.WindowCall.Bound;
import io.lepanto.sql.plan.WindowCall.BoundKind;
import io.lepanto.sql.plan.WindowCall.Frame;
import io.lepanto.sql.plan.WindowCall.FrameUnit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTest {
  private static final List<Column> COLUMNS =
      IntStream.range(0, 5).mapToObj(id -> new Column(id, "input", DataType.INTEGER)).toList();
  private static final Column PARTITION = COLUMNS.get(0);
  private static final Column KEY = COLUMNS.get(1);
  private static final Column VALUE = COLUMNS.get(2);
  private static final Column START_OPERAND = COLUMNS.get(3);
  private static final Column END_OPERAND = COLUMNS.get(4);
  private static final Frame DEFAULT_FRAME =
      new Frame(
          FrameUnit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.CURRENT_ROW, null));

  @TempDir Path directory;

  /** Keys are unique for ROWS, so that the reference needs no order among peers. */
  @ParameterizedTest
  @EnumSource(FrameUnit.class)
  void sumsEveryFrameLikeReference(FrameUnit unit) {
    Random random = new Random(unit.ordinal());
    for (int iteration = 0; iteration < 100; iteration++) {
      BoundKind startKind = BoundKind.values()[random.nextInt(4)];
      BoundKind endKind = BoundKind.values()[random.nextInt(Math.max(1, startKind.ordinal()), 5)];
      long startOffset = random.nextInt(20);
      long endOffset = random.nextInt(20);
      long startDistance = computeDistance(startKind, startOffset);
      long endDistance = computeDistance(endKind, endOffset);
      List<List<Object>> rows = new ArrayList<>();
      for (long index = random.nextInt(150); index > 0; index--) {
        long key = unit == FrameUnit.ROWS ? index : random.nextInt(60);
        boolean isRange = unit == FrameUnit.RANGE;
        Long value = random.nextInt(5) == 0 ? null : random.nextLong(1000);
        rows.add(
            createRow(
                random.nextLong(3),
                key,
                value,
                isRange ? key + startDistance : startOffset,
                isRange ? key + endDistance : endOffset));
      }
      List<List<Object>> expected = new ArrayList<>();
      for (List<Object> row : rows) {
        List<List<Object>> partition =
            rows.stream().filter(other -> other.getFirst().equals(row.getFirst())).toList();
        List<Object> keys =
            partition.stream().map(other -> other.get(1)).distinct().sorted().toList();
        Function<List<Object>, Long> positions =
            other -> unit == FrameUnit.RANGE ? (Long) other.get(1) : keys.indexOf(other.get(1));
        long position = positions.apply(row);
        expected.add(
            createRow(
                row.get(0),
                row.get(1),
                partition.stream()
                    .filter(
                        other ->
                            positions.apply(other) >= position + startDistance
                                && positions.apply(other) <= position + endDistance)
                    .map(other -> (Long) other.get(2))
                    .filter(Objects::nonNull)
                    .reduce(Long::sum)
                    .orElse(null)));
      }
      Frame frame =
          new Frame(unit, createBound(startKind, START_OPERAND), createBound(endKind, END_OPERAND));
      List<List<Object>> actual =
          evaluateCall(
              createCall("sum", frame, DataType.BIGINT, VALUE),
              rows,
              1 + iteration % 3,
              TestContext.AMPLE_BYTES);
      assertSameRows(
          actual.stream().map(row -> createRow(row.get(0), row.get(1), row.getLast())).toList(),
          expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "row_number; 0; [1, 2, 3, 4, 5]",
        "rank; 0; [1, 2, 2, 4, 5]",
        "dense_rank; 0; [1, 2, 2, 3, 4]",
        "ntile; 1; [1, 1, 1, 2, 2]",
        "lag; 1; [null, 2, 7, 7, null]",
        "lead; 2; [7, null, 9, null, null]",
        "lead; 3; [7, null, 9, -1, -1]",
        "first_value; 1; [2, 2, 2, 2, 2]",
        "last_value; 1; [2, 7, 7, null, 9]",
        "nth_value; 2; [null, 7, 7, 7, 7]"
      })
  void evaluatesWindowFunction(String name, int argumentCount, String expected) {
    List<List<Object>> rows =
        List.of(
            createRow(0L, 1L, 2L, 2L, -1L),
            createRow(0L, 3L, 7L, 2L, -1L),
            createRow(0L, 3L, 7L, 2L, -1L),
            createRow(0L, 4L, null, 2L, -1L),
            createRow(0L, null, 9L, 2L, -1L));
    WindowCall call =
        createCall(
            name,
            DEFAULT_FRAME,
            DataType.BIGINT,
            COLUMNS.subList(2, 2 + argumentCount).toArray(Column[]::new));
    assertThat(
            evaluateCall(call, rows, 1, TestContext.AMPLE_BYTES).stream()
                .map(List::getLast)
                .toList())
        .hasToString(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void spillsManyPartitions(int driverCount) {
    List<List<Object>> rows =
        LongStream.range(0, 60_000)
            .mapToObj(id -> createRow(id % 12, id / 12, 1L, 0L, 0L))
            .toList();
    assertThat(
            evaluateCall(
                createCall("sum", DEFAULT_FRAME, DataType.BIGINT, VALUE), rows, driverCount, 1))
        .hasSameSizeAs(rows)
        .allMatch(row -> row.getLast().equals((Long) row.get(1) + 1));
  }

  @Test
  void spillsPartitionLargerThanMemory() {
    List<List<Object>> rows =
        LongStream.range(0, 200_000).mapToObj(id -> createRow(0L, id, 1L, 0L, 0L)).toList();
    assertThat(evaluateCall(createCall("sum", DEFAULT_FRAME, DataType.BIGINT, VALUE), rows, 1, 1))
        .hasSameSizeAs(rows)
        .allMatch(row -> row.getLast().equals((Long) row.get(1) + 1));
  }

  /** The offsets of neighbouring rows lie in {@code offsetCount} pieces, which exceed 4 MiB. */
  @ParameterizedTest
  @ValueSource(ints = {12, 120})
  void readsScatteredRowsWithoutAvailableMemory(int offsetCount) {
    int rowCount = 80_000;
    LongUnaryOperator offsets =
        id -> id < 4000 && id % 10 == 0 ? id / 10 % offsetCount * (rowCount / offsetCount) : 0;
    List<List<Object>> rows =
        LongStream.range(0, rowCount)
            .mapToObj(id -> createRow(0L, id, id, offsets.applyAsLong(id), 7L))
            .toList();
    LongFunction<Long> expectedIds =
        id -> id + offsets.applyAsLong(id) < rowCount ? id + offsets.applyAsLong(id) : null;
    assertThat(
            evaluateCall(
                createCall("lead", DEFAULT_FRAME, DataType.BIGINT, VALUE, START_OPERAND),
                rows,
                1,
                1))
        .hasSameSizeAs(rows)
        .allMatch(row -> Objects.equals(row.getLast(), expectedIds.apply((Long) row.get(1))));
    // A value at a distance from a frame bound takes two rounds of probes.
    Frame frame =
        new Frame(
            FrameUnit.ROWS,
            new Bound(BoundKind.FOLLOWING, START_OPERAND),
            new Bound(BoundKind.UNBOUNDED_FOLLOWING, null));
    assertThat(
            evaluateCall(
                createCall("nth_value", frame, DataType.BIGINT, VALUE, END_OPERAND), rows, 1, 1))
        .hasSameSizeAs(rows)
        .allMatch(
            row -> {
              long expectedId = (Long) row.get(1) + (Long) row.get(3) + 6;
              return Objects.equals(row.getLast(), expectedId < rowCount ? expectedId : null);
            });
  }

  /** The block has 32,768 rows, whose working set alone exceeds 4 MiB. */
  @Test
  void aggregatesStringsWhileAnotherQueryHoldsThePool() {
    Column label = new Column(2, "label", DataType.TEXT);
    List<Column> columns = List.of(PARTITION, KEY, label);
    FunctionSignature maximum =
        AggregateFunctions.getSignatures().stream()
            .filter(signature -> signature.name().equals("max"))
            .filter(signature -> signature.argumentTypes().equals(List.of(DataType.UNKNOWN)))
            .findFirst()
            .orElseThrow();
    WindowCall call =
        new WindowCall(
            new Column(9, "max", DataType.TEXT), maximum, List.of(label), null, DEFAULT_FRAME);
    PlanNode.Window node =
        new PlanNode.Window(
            new PlanNode.Values(columns, List.of()),
            List.of(PARTITION),
            List.of(new SortKey(KEY, false, false)),
            List.of(call));
    List<List<Object>> rows =
        LongStream.range(100_000, 200_000)
            .mapToObj(id -> createRow(0L, id, ByteString.encodeUtf8("an ascending label " + id)))
            .toList();
    try (TestContext context = new TestContext(directory, 1, TestContext.AMPLE_BYTES)) {
      context.getMemoryAccount().createReservation().forceReserve(TestContext.AMPLE_BYTES);
      RowSource input = context.createSource(Columns.getRepresentations(columns), rows);
      assertThat(collectRows(Window.evaluate(context, node, input)))
          .hasSameSizeAs(rows)
          .allMatch(row -> row.getLast().equals(row.get(2)));
    }
  }

  private List<List<Object>> evaluateCall(
      WindowCall call, List<List<Object>> rows, int driverCount, long memoryBytes) {
    PlanNode.Window node =
        new PlanNode.Window(
            new PlanNode.Values(COLUMNS, List.of()),
            List.of(PARTITION),
            List.of(new SortKey(KEY, false, false)),
            List.of(call));
    try (TestContext context = new TestContext(directory, driverCount, memoryBytes)) {
      List<List<Object>> results =
          collectRows(
              Window.evaluate(
                  context, node, context.createSource(Columns.getRepresentations(COLUMNS), rows)));
      assertThat(context.getMemoryAccount().getReservedBytes()).isZero();
      return results;
    }
  }

  private static WindowCall createCall(
      String name, Frame frame, DataType type, Column... arguments) {
    FunctionSignature function =
        Stream.of(AggregateFunctions.getSignatures(), WindowFunctions.getSignatures())
            .flatMap(List::stream)
            .filter(
                signature ->
                    signature.name().equals(name)
                        && signature.argumentTypes().size() == arguments.length)
            .findFirst()
            .orElseThrow();
    return new WindowCall(new Column(9, name, type), function, List.of(arguments), null, frame);
  }

  private static Bound createBound(BoundKind kind, Column operand) {
    return new Bound(
        kind, kind == BoundKind.PRECEDING || kind == BoundKind.FOLLOWING ? operand : null);
  }

  private static long computeDistance(BoundKind kind, long offset) {
    return switch (kind) {
      case UNBOUNDED_PRECEDING -> Integer.MIN_VALUE;
      case PRECEDING -> -offset;
      case CURRENT_ROW -> 0;
      case FOLLOWING -> offset;
      case UNBOUNDED_FOLLOWING -> Integer.MAX_VALUE;
    };
  }
}
