package io.lepanto.operator.join;

import static io.lepanto.common.type.Representation.BYTES;
import static io.lepanto.common.type.Representation.DECIMAL;
import static io.lepanto.common.type.Representation.LONG;
import static io.lepanto.operator.TestContext.assertSameRows;
import static io.lepanto.operator.TestContext.collectRows;
import static io.lepanto.operator.TestContext.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.TestContext;
import io.lepanto.sql.plan.JoinType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the hash join with a reference implementation. A row is its keys and then an id. */
class HashJoinTest {
  private static final List<List<Representation>> KEY_SHAPES =
      List.of(
          List.of(), List.of(LONG), List.of(BYTES), List.of(LONG, LONG), List.of(DECIMAL, LONG));

  @TempDir Path directory;

  /** The condition accepts the pairs whose ids have a sum that {@code modulus} divides. */
  private record Scenario(
      JoinType type, List<Representation> keys, boolean nullsAreEqual, int modulus) {}

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void matchesReferenceOnSmallInputs(JoinType type) {
    Random random = new Random(type.ordinal());
    for (int iteration = 0; iteration < 150; iteration++) {
      List<Representation> keys = KEY_SHAPES.get(iteration % KEY_SHAPES.size());
      Scenario scenario =
          new Scenario(type, keys, random.nextBoolean(), random.nextBoolean() ? 1 : 3);
      int keyCount = 1 << random.nextInt(12);
      long stride = random.nextBoolean() ? 1 : 1L << 40;
      double nullShare = random.nextBoolean() ? 0 : 0.1;
      Supplier<Long> values =
          () -> random.nextDouble() < nullShare ? null : (random.nextInt(keyCount) - 3) * stride;
      verifyJoin(
          scenario,
          createRows(keys, random.nextInt(1 << random.nextInt(9)), values),
          createRows(keys, random.nextInt(1 << random.nextInt(8)), values),
          TestContext.AMPLE_BYTES);
    }
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void separatesKeysWithEqualHashes(JoinType type) {
    Random random = new Random(1);
    List<Representation> keys = List.of(LONG, LONG);
    List<Long> choices = Arrays.asList(null, Hashing.NULL_WORD, 1L);
    Supplier<Long> values = () -> choices.get(random.nextInt(choices.size()));
    for (int buildRowCount = 1; buildRowCount < 20; buildRowCount++) {
      Scenario scenario = new Scenario(type, keys, buildRowCount % 3 != 0, 1);
      verifyJoin(
          scenario,
          createRows(keys, 30, values),
          createRows(keys, buildRowCount, values),
          TestContext.AMPLE_BYTES);
    }
  }

  @Test
  void joinsExtremeKeys() {
    for (long key :
        new long[] {Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE - 1, Long.MAX_VALUE}) {
      List<List<Object>> probe =
          List.of(createRow(Long.MIN_VALUE, 0L), createRow(Long.MAX_VALUE, 1L), createRow(key, 2L));
      verifyJoin(
          new Scenario(JoinType.FULL, List.of(LONG), false, 1),
          probe,
          List.of(createRow(key, 0L)),
          TestContext.AMPLE_BYTES);
    }
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void joinsDenseKeysWithOutliers(JoinType type) {
    Random random = new Random(type.ordinal());
    List<Representation> keys = List.of(LONG);
    Supplier<Long> values =
        () -> {
          int kind = random.nextInt(40);
          long key = random.nextLong(-3000, 3000);
          return kind == 0 ? null : (Long) (kind < 3 ? key / 10 << 50 : key);
        };
    verifyJoin(
        new Scenario(type, keys, false, 1),
        createRows(keys, 5000, values),
        createRows(keys, type == JoinType.SINGLE ? 20 : 9000, values),
        TestContext.AMPLE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1_000_003})
  void buildsLargeTableInParallel(long stride) {
    Random random = new Random(stride);
    List<Representation> keys = List.of(LONG);
    Supplier<Long> values = () -> random.nextInt(60_000) * stride;
    long spilledBytes =
        verifyJoin(
            new Scenario(JoinType.FULL, keys, false, 1),
            createRows(keys, 30_000, values),
            createRows(keys, 160_000, values),
            TestContext.AMPLE_BYTES);
    assertThat(spilledBytes).isZero();
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void spillsKeyLargerThanMemory(JoinType type) {
    Random random = new Random(type.ordinal());
    List<Representation> keys = List.of(type.ordinal() % 2 == 0 ? LONG : BYTES);
    List<List<Object>> build =
        createRows(keys, 16_000, () -> random.nextBoolean() ? 7 : random.nextLong(9000));
    List<List<Object>> probe =
        createRows(keys, 3000, () -> random.nextInt(50) == 0 ? null : random.nextLong(9000));
    LongStream.of(1, 5000, 12_000)
        .forEach(id -> probe.add(createRow(TestContext.convertNumber(keys.getFirst(), 7), id)));
    for (int modulus : new int[] {1, 16_001}) {
      assertThat(verifyJoin(new Scenario(type, keys, false, modulus), probe, build, 100_000))
          .isPositive();
    }
  }

  @ParameterizedTest
  @EnumSource(JoinType.class)
  void spillsNestedLoopJoin(JoinType type) {
    List<List<Object>> build = createRows(List.of(), 12_000, () -> 0L);
    List<List<Object>> probe = LongStream.range(0, 40).mapToObj(id -> createRow(id * 500)).toList();
    assertThat(verifyJoin(new Scenario(type, List.of(), false, 20_011), probe, build, 1))
        .isPositive();
  }

  private static List<List<Object>> createRows(
      List<Representation> keys, int rowCount, Supplier<Long> values) {
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < rowCount; id++) {
      List<Object> row = new ArrayList<>();
      for (Representation key : keys) {
        Long value = values.get();
        row.add(value == null ? null : TestContext.convertNumber(key, value));
      }
      row.add(id);
      rows.add(row);
    }
    return rows;
  }

  /** Returns the number of bytes that the join spilled. */
  private long verifyJoin(
      Scenario scenario, List<List<Object>> probe, List<List<Object>> build, long memoryBytes) {
    List<Representation> columns =
        Stream.concat(scenario.keys().stream(), Stream.of(LONG)).toList();
    try (TestContext context = new TestContext(directory, 3, memoryBytes)) {
      RowBuffer buffer = context.createBuffer(columns, build);
      RowSource joined =
          HashJoin.join(
              context,
              createSpecification(scenario, columns),
              buffer,
              context.createSource(columns, probe));
      List<List<Object>> expected = computeExpectedRows(scenario, probe, build);
      if (scenario.type() == JoinType.SINGLE && expected.size() > probe.size()) {
        assertThatThrownBy(() -> collectRows(joined))
            .isInstanceOfSatisfying(
                DatabaseException.class,
                error -> assertThat(error.getSqlState()).isEqualTo(SqlState.CARDINALITY_VIOLATION));
      } else {
        assertSameRows(collectRows(joined), expected);
        buffer.close();
        assertThat(context.getMemoryAccount().getReservedBytes()).isZero();
      }
      return context.getSpillSpace().getSpilledBytes();
    }
  }

  private static JoinSpecification createSpecification(
      Scenario scenario, List<Representation> columns) {
    JoinType type = scenario.type();
    int width = columns.size();
    JoinSpecification.RowPredicate predicate =
        (batch, selection) -> {
          int count = 0;
          for (int row = 0; row < batch.getRowCount(); row++) {
            selection[count] = row;
            count +=
                acceptsIds(
                        scenario,
                        batch.getColumn(0).getValue(row),
                        batch.getColumn(1).getValue(row))
                    ? 1
                    : 0;
          }
          return count;
        };
    IntPredicate isEmitted =
        index ->
            index < width
                ? type.emitsLeftColumns()
                : index < 2 * width ? type.emitsRightColumns() : type == JoinType.MARK;
    return new JoinSpecification(
        type,
        columns,
        IntStream.range(0, width - 1)
            .mapToObj(index -> new JoinSpecification.Key(index, index, scenario.nullsAreEqual()))
            .toList(),
        scenario.modulus() == 1
            ? null
            : new JoinSpecification.Condition(
                new int[] {width - 1, 2 * width - 1}, () -> predicate),
        IntStream.rangeClosed(0, 2 * width).filter(isEmitted).toArray());
  }

  private static boolean acceptsIds(Scenario scenario, Object probeId, Object buildId) {
    return ((Long) probeId + (Long) buildId) % scenario.modulus() == 0;
  }

  private static List<List<Object>> computeExpectedRows(
      Scenario scenario, List<List<Object>> probe, List<List<Object>> build) {
    JoinType type = scenario.type();
    int keyCount = scenario.keys().size();
    List<Object> nulls = Collections.nCopies(keyCount + 1, null);
    Map<List<Object>, List<List<Object>>> buildByKey =
        build.stream().collect(Collectors.groupingBy(row -> row.subList(0, keyCount)));
    Set<List<Object>> matchedBuildRows = new HashSet<>();
    List<List<Object>> expected = new ArrayList<>();
    for (List<Object> left : probe) {
      List<Object> key = left.subList(0, keyCount);
      List<List<Object>> matches =
          buildByKey.getOrDefault(key, List.of()).stream()
              .filter(_ -> scenario.nullsAreEqual() || !key.contains(null))
              .filter(right -> acceptsIds(scenario, left.getLast(), right.getLast()))
              .toList();
      matchedBuildRows.addAll(matches);
      if (type == JoinType.MARK) {
        expected.add(concatenateRows(left, createRow(matches.isEmpty() ? 0L : 1L)));
      } else if (type == (matches.isEmpty() ? JoinType.ANTI : JoinType.SEMI)) {
        expected.add(left);
      } else if (type.emitsLeftColumns() && type.emitsRightColumns()) {
        matches.forEach(right -> expected.add(concatenateRows(left, right)));
        if (matches.isEmpty() && type.keepsUnmatchedLeftRows()) {
          expected.add(concatenateRows(left, nulls));
        }
      }
    }
    for (List<Object> right : build) {
      if (type.tracksRightMatches()
          && matchedBuildRows.contains(right) == (type == JoinType.RIGHT_SEMI)) {
        expected.add(type.emitsLeftColumns() ? concatenateRows(nulls, right) : right);
      }
    }
    return expected;
  }

  private static List<Object> concatenateRows(List<Object> left, List<Object> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
