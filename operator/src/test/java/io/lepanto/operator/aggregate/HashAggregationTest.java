package io.lepanto.operator.aggregate;

import static io.lepanto.common.type.Representation.BYTES;
import static io.lepanto.common.type.Representation.DECIMAL;
import static io.lepanto.common.type.Representation.LONG;
import static io.lepanto.operator.TestContext.assertSameRows;
import static io.lepanto.operator.TestContext.collectRows;
import static io.lepanto.operator.TestContext.createRow;
import static io.lepanto.operator.aggregate.AggregationSpecification.NO_FILTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.RowSources;
import io.lepanto.operator.TestContext;
import io.lepanto.operator.aggregate.AggregationSpecification.Call;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.sql.function.FunctionSignature;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares aggregation with a reference. A row has a long key, a string key, a value and a flag.
 */
class HashAggregationTest {
  private static final List<Representation> COLUMNS = List.of(LONG, BYTES, LONG, LONG);
  private static final int VALUE = 2;
  private static final int FLAG = 3;
  private static final List<Call> CALLS =
      List.of(
          createCall("count", List.of(), new int[0], NO_FILTER),
          createCall("count", List.of(DataType.BIGINT), new int[] {VALUE}, FLAG),
          createCall("sum", List.of(DataType.INTEGER), new int[] {VALUE}, NO_FILTER),
          createCall("sum", List.of(DataType.BIGINT), new int[] {VALUE}, FLAG),
          createCall("min", List.of(DataType.BIGINT), new int[] {VALUE}, NO_FILTER),
          createCall("max", List.of(DataType.TEXT), new int[] {1}, NO_FILTER));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0, 1, 3, 1000000000",
    "500, 20, 3, 1000000000",
    "60000, 30000, 1, 1000000000",
    "90000, 100000000, 2, 1000000000",
    "60000, 30000, 3, 1"
  })
  void matchesReference(int rowCount, int keyCount, int driverCount, long memoryBytes) {
    List<List<Object>> rows = createRows(rowCount, keyCount);
    for (int[] groupColumns : new int[][] {{}, {0}, {1, 0}}) {
      List<List<Object>> expected = computeExpectedRows(rows, groupColumns);
      try (TestContext context = new TestContext(directory, driverCount, memoryBytes)) {
        HashAggregation aggregation =
            new HashAggregation(
                context, new AggregationSpecification(COLUMNS, groupColumns, CALLS));
        RowSource input = context.createSource(COLUMNS, rows);
        assertSameRows(collectRows(aggregation.aggregateSingle(input)), expected);
        assertSameRows(
            collectRows(aggregation.aggregateFinal(aggregation.aggregatePartial(input))), expected);
        assertThat(context.getMemoryAccount().getReservedBytes()).isZero();
        assertThat(context.getSpillSpace().getSpilledBytes() > 0)
            .isEqualTo(memoryBytes == 1 && groupColumns.length > 0);
      }
    }
  }

  @Test
  void partitionsAgainWhenPartitionExceedsMemory() {
    List<List<Object>> rows =
        LongStream.range(0, 500_000).mapToObj(key -> createRow(key % 450_000)).toList();
    try (TestContext context = new TestContext(directory, 2, 1)) {
      AggregationSpecification specification =
          new AggregationSpecification(List.of(LONG), new int[] {0}, CALLS.subList(0, 1));
      List<List<Object>> groups =
          collectRows(
              new HashAggregation(context, specification)
                  .aggregateSingle(context.createSource(List.of(LONG), rows)));
      assertThat(groups)
          .hasSize(450_000)
          .allMatch(row -> row.get(1).equals((Long) row.get(0) < 50_000 ? 2L : 1L));
    }
  }

  @Test
  void keepsAggregatingHotKeyDuringBypass() {
    List<List<Object>> rows =
        LongStream.range(0, 400_000).mapToObj(id -> createRow(id % 50 == 0 ? -1 : id)).toList();
    try (TestContext context = new TestContext(directory, 1, 1 << 22)) {
      AggregationSpecification specification =
          new AggregationSpecification(List.of(LONG), new int[] {0}, CALLS.subList(0, 1));
      List<Long> hotCounts =
          collectRows(
                  new HashAggregation(context, specification)
                      .aggregatePartial(context.createSource(List.of(LONG), rows)))
              .stream()
              .filter(row -> row.getFirst().equals(-1L))
              .map(row -> (Long) row.getLast())
              .toList();
      assertThat(hotCounts).hasSizeLessThan(10);
      assertThat(hotCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(8000);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 24, TestContext.AMPLE_BYTES})
  void mergesRepeatedKeysBeforeSendingAndCompactsPartitions(long memoryBytes) {
    int groupCount = 100_000;
    int batchCount = 1000;
    try (TestContext context = new TestContext(directory, 3, memoryBytes)) {
      RowSource input =
          RowSources.createParallel(
              context,
              batchCount,
              consumer ->
                  batchIndex -> {
                    RowBatch batch = RowBatch.create(List.of(LONG));
                    LongStream.range(0, 4000)
                        .forEach(
                            row ->
                                batch.appendValues(
                                    List.of((batchIndex * 4000L + row) % groupCount)));
                    consumer.accept(batch);
                  });
      HashAggregation aggregation =
          new HashAggregation(
              context,
              new AggregationSpecification(List.of(LONG), new int[] {0}, CALLS.subList(0, 1)));
      RowBuffer states =
          RowBuffer.materialize(
              context, aggregation.getStateRepresentations(), aggregation.aggregatePartial(input));
      if (memoryBytes == TestContext.AMPLE_BYTES) {
        assertThat(states.getRowCount()).isLessThan(4L * groupCount);
      }
      for (RowSource results :
          List.of(aggregation.aggregateFinal(states), aggregation.aggregateSingle(input))) {
        assertThat(collectRows(results))
            .hasSize(groupCount)
            .allMatch(row -> row.getLast().equals(40L));
      }
    }
  }

  @Test
  void separatesKeysWithEqualHashes() {
    List<List<Object>> keys =
        List.of(
            createRow(null, null),
            createRow(Hashing.NULL_WORD, null),
            createRow(null, Hashing.NULL_WORD));
    List<List<Object>> rows =
        IntStream.range(0, 99).mapToObj(index -> keys.get(index % 3)).toList();
    try (TestContext context = new TestContext(directory, 2, TestContext.AMPLE_BYTES)) {
      AggregationSpecification specification =
          new AggregationSpecification(List.of(LONG, LONG), new int[] {0, 1}, List.of());
      assertSameRows(
          collectRows(
              new HashAggregation(context, specification)
                  .aggregateSingle(context.createSource(List.of(LONG, LONG), rows))),
          keys);
    }
  }

  @Test
  void sumsBeyondLongAndAcrossScales() {
    assertThat(aggregateValues("sum", DataType.BIGINT, Collections.nCopies(40, Long.MAX_VALUE)))
        .isEqualTo(BigDecimal.valueOf(Long.MAX_VALUE).multiply(BigDecimal.valueOf(40)));
    assertThat(
            aggregateValues(
                "sum",
                DataType.NUMERIC,
                Stream.of("1.5", "2.250", "3").<Object>map(BigDecimal::new).toList()))
        .isEqualTo(new BigDecimal("6.750"));
    assertThat(aggregateValues("$sum0", DataType.BIGINT, List.of())).isEqualTo(0L);
    assertThatThrownBy(() -> aggregateValues("$sum0", DataType.BIGINT, List.of(Long.MAX_VALUE, 1L)))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error ->
                assertThat(error.getSqlState()).isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE));
  }

  /** The expected values come from PostgreSQL 15. */
  @ParameterizedTest
  @CsvSource({
    "avg, 5.2500000000000000",
    "variance, 22.9166666666666667",
    "var_pop, 17.1875000000000000",
    "stddev, 4.7871355387816906",
    "stddev_pop, 4.1457809879442498",
    "bit_and, 0",
    "bit_or, 15",
    "bit_xor, 11"
  })
  void aggregatesIntegers(String name, String expected) {
    assertThat(aggregateValues(name, DataType.INTEGER, createRow(1L, 3L, null, 5L, 12L)))
        .hasToString(expected);
    assertThat(aggregateValues(name, DataType.INTEGER, createRow(null, null))).isNull();
  }

  @Test
  void computesFloatVarianceWithoutCancellation() {
    List<Object> values =
        IntStream.range(0, 100)
            .<Object>mapToObj(index -> Values.encodeDouble(1e9 + index % 2))
            .toList();
    assertThat(Values.decodeDouble((Long) aggregateValues("var_pop", DataType.DOUBLE, values)))
        .isBetween(0.2499999, 0.2500001);
  }

  @Test
  void concatenatesDistinctValuesInOrder() {
    List<Representation> columns = List.of(BYTES, BYTES, DECIMAL);
    List<List<Object>> rows =
        Stream.of("b", "c", null, "a", "b")
            .map(
                text ->
                    createRow(
                        text == null ? null : ByteString.encodeUtf8(text),
                        ByteString.encodeUtf8(","),
                        BigDecimal.ONE))
            .toList();
    List<DataType> types = List.of(DataType.TEXT, DataType.TEXT);
    FunctionSignature function = findFunction("string_agg", types);
    List<Call> calls =
        List.of(
            new Call(
                function,
                types,
                new int[] {0, 1},
                NO_FILTER,
                true,
                List.of(new SortColumn(0, true, true))),
            new Call(
                function,
                types,
                new int[] {0, 1},
                NO_FILTER,
                false,
                List.of(new SortColumn(0, false, false))));
    try (TestContext context = new TestContext(directory, 3, TestContext.AMPLE_BYTES)) {
      HashAggregation aggregation =
          new HashAggregation(context, new AggregationSpecification(columns, new int[] {2}, calls));
      assertThat(
              collectRows(
                  aggregation.aggregateFinal(
                      aggregation.aggregatePartial(context.createSource(columns, rows)))))
          .containsExactly(
              createRow(
                  BigDecimal.ONE,
                  ByteString.encodeUtf8("c,b,a"),
                  ByteString.encodeUtf8("a,b,b,c")));
    }
  }

  /** The groups of all drivers together exceed 4 MiB, but no single one does. */
  @Test
  void guaranteesMemoryForSmallGroupOfEachDriver() {
    List<Representation> columns = List.of(BYTES, BYTES);
    List<DataType> types = List.of(DataType.TEXT, DataType.TEXT);
    AggregationSpecification specification =
        new AggregationSpecification(
            columns,
            new int[0],
            List.of(createCall("string_agg", types, new int[] {0, 1}, NO_FILTER)));
    RowBatch rows = RowBatch.create(columns);
    rows.appendValues(
        List.of(ByteString.encodeUtf8("x".repeat(500_000)), ByteString.encodeUtf8(",")));
    try (TestContext context = new TestContext(directory, 1, 1)) {
      MemoryReservation reservation = context.getMemoryAccount().createReservation();
      for (int driver = 0; driver < 16; driver++) {
        AccountedTable table = new AccountedTable(context, specification, reservation);
        table.getTable().addRows(rows, RowSink.Kind.RAW);
        assertThat(table.tryReserveGrowth()).isFalse();
        table.reserveGrowth();
      }
      assertThat(context.getMemoryAccount().getReservedBytes()).isGreaterThan(16 * 500_000);
    }
  }

  private Object aggregateValues(String name, DataType type, List<Object> values) {
    List<Representation> columns = List.of(type.getRepresentation());
    List<Call> calls = List.of(createCall(name, List.of(type), new int[] {0}, NO_FILTER));
    try (TestContext context = new TestContext(directory, 3, TestContext.AMPLE_BYTES)) {
      HashAggregation aggregation =
          new HashAggregation(context, new AggregationSpecification(columns, new int[0], calls));
      RowSource input =
          context.createSource(columns, values.stream().map(Collections::singletonList).toList());
      return collectRows(aggregation.aggregateFinal(aggregation.aggregatePartial(input)))
          .getFirst()
          .getFirst();
    }
  }

  private static Call createCall(
      String name, List<DataType> types, int[] columns, int filterColumn) {
    return new Call(findFunction(name, types), types, columns, filterColumn, false, List.of());
  }

  private static FunctionSignature findFunction(String name, List<DataType> types) {
    List<List<DataType>> acceptedTypes =
        List.of(types, Collections.nCopies(types.size(), DataType.UNKNOWN));
    return AggregateFunctions.getSignatures().stream()
        .filter(
            function ->
                function.name().equals(name) && acceptedTypes.contains(function.argumentTypes()))
        .findFirst()
        .orElseThrow();
  }

  private static List<List<Object>> createRows(int rowCount, int keyCount) {
    Random random = new Random(rowCount);
    UnaryOperator<Object> addNulls = value -> random.nextInt(20) == 0 ? null : value;
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      long key = random.nextInt(10) == 0 ? 3 : random.nextInt(keyCount);
      Object[] values = {
        key,
        TestContext.convertNumber(BYTES, random.nextInt(3)),
        random.nextLong(-999, 999),
        random.nextLong(2)
      };
      rows.add(Arrays.stream(values).map(addNulls).toList());
    }
    return rows;
  }

  private static List<List<Object>> computeExpectedRows(
      List<List<Object>> rows, int[] groupColumns) {
    Map<List<Object>, List<List<Object>>> groups =
        groupColumns.length == 0
            ? Map.of(List.of(), rows)
            : rows.stream()
                .collect(
                    Collectors.groupingBy(
                        row -> Arrays.stream(groupColumns).mapToObj(row::get).toList()));
    List<List<Object>> expected = new ArrayList<>();
    groups.forEach(
        (key, members) -> {
          List<List<Object>> flagged =
              members.stream().filter(row -> Objects.equals(row.get(FLAG), 1L)).toList();
          BinaryOperator<Object> addition = (left, right) -> (Long) left + (Long) right;
          List<Object> row = new ArrayList<>(key);
          row.add((long) members.size());
          row.add(streamValues(flagged, VALUE).count());
          row.add(streamValues(members, VALUE).reduce(addition).orElse(null));
          row.add(streamValues(flagged, VALUE).reduce(addition).orElse(null));
          row.add(streamValues(members, VALUE).min(Values::compare).orElse(null));
          row.add(streamValues(members, 1).max(Values::compare).orElse(null));
          expected.add(row);
        });
    return expected;
  }

  private static Stream<Object> streamValues(List<List<Object>> rows, int column) {
    return rows.stream().map(row -> row.get(column)).filter(Objects::nonNull);
  }
}
