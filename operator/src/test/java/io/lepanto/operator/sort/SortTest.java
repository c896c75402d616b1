package io.lepanto.operator.sort;

import static io.lepanto.common.type.Representation.BYTES;
import static io.lepanto.common.type.Representation.DECIMAL;
import static io.lepanto.common.type.Representation.LONG;
import static io.lepanto.operator.TestContext.collectRows;
import static io.lepanto.operator.TestContext.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.type.Values;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.TestContext;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares sorting with {@link List#sort}. The last column is a unique id that breaks ties. */
class SortTest {
  private static final List<Representation> COLUMNS = List.of(LONG, BYTES, DECIMAL, LONG);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0, 1000000000, 2",
    "40, 1000000000, 50",
    "3000, 1000000000, 30",
    "19000, 1, 3",
    "300000, 1, 1"
  })
  void matchesReference(int rowCount, long memoryBytes, int iterationCount) {
    Random random = new Random(rowCount);
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      List<List<Object>> rows = createRows(random, rowCount);
      List<Integer> columns = Arrays.asList(0, 1, 2);
      Collections.shuffle(columns, random);
      List<SortColumn> ordering =
          Stream.concat(columns.stream().limit(1 + random.nextInt(3)), Stream.of(3))
              .map(column -> new SortColumn(column, random.nextBoolean(), random.nextBoolean()))
              .toList();
      List<List<Object>> expected =
          rows.stream()
              .sorted(
                  ordering.stream()
                      .map(SortTest::createComparator)
                      .reduce(Comparator::thenComparing)
                      .orElseThrow())
              .toList();
      try (TestContext context = new TestContext(directory, 3, memoryBytes)) {
        RowSource input = context.createSource(COLUMNS, rows);
        assertThat(collectRows(Sort.sortRows(context, COLUMNS, ordering, input)).equals(expected))
            .as("ordering=%s", ordering)
            .isTrue();
        int count = random.nextInt(1 << random.nextInt(10));
        assertThat(collectRows(Sort.selectTopRows(context, COLUMNS, ordering, count, input)))
            .isEqualTo(expected.subList(0, Math.min(count, rowCount)));
        assertThat(context.getSpillSpace().getSpilledBytes() > 0).isEqualTo(memoryBytes == 1);
        assertThat(context.getMemoryAccount().getReservedBytes()).isZero();
      }
    }
  }

  private static Comparator<List<Object>> createComparator(SortColumn key) {
    Comparator<Object> ascending = Values::compare;
    Comparator<Object> order = key.isDescending() ? ascending.reversed() : ascending;
    return Comparator.comparing(
        row -> row.get(key.columnIndex()),
        key.nullsFirst() ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
  }

  private static List<List<Object>> createRows(Random random, int rowCount) {
    boolean mixesScales = random.nextBoolean();
    UnaryOperator<Object> addNulls = value -> random.nextInt(12) == 0 ? null : value;
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < rowCount; id++) {
      byte[] bytes = new byte[random.nextInt(18)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = (byte) (random.nextInt(9) == 0 ? random.nextInt(256) : 0);
      }
      rows.add(
          createRow(
              addNulls.apply(random.nextLong() >> random.nextInt(64)),
              addNulls.apply(ByteString.wrap(bytes)),
              addNulls.apply(
                  BigDecimal.valueOf(random.nextInt(-50, 50), mixesScales ? random.nextInt(3) : 1)),
              id));
    }
    return rows;
  }
}
