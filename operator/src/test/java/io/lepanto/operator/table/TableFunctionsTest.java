package io.lepanto.operator.table;

import static io.lepanto.operator.TestContext.collectRows;
import static io.lepanto.operator.TestContext.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.Representation;
import io.lepanto.operator.Limit;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.TestContext;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFunctionsTest {
  @TempDir Path directory;

  @Test
  void generatesIntegersUpToTheLimitsOfBigint() {
    assertThat(generateSeries(DataType.BIGINT, 1L, 8192L))
        .isEqualTo(LongStream.rangeClosed(1, 8192).boxed().toList());
    assertThat(generateSeries(DataType.BIGINT, 5L, 0L, -2L)).containsExactly(5L, 3L, 1L);
    assertThat(generateSeries(DataType.BIGINT, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE))
        .containsExactly(Long.MIN_VALUE, -1L, Long.MAX_VALUE - 1);
    assertThat(generateSeries(DataType.BIGINT, 2L, 1L)).isEmpty();
    assertThat(generateSeries(DataType.BIGINT, 1L, null)).isEmpty();
    assertThatThrownBy(() -> generateSeries(DataType.BIGINT, 1L, 2L, 0L))
        .hasMessage("step size cannot equal zero");
  }

  @Test
  void generatesNumericsAndTimestamps() {
    assertThat(
            generateSeries(DataType.NUMERIC, BigDecimal.ONE, BigDecimal.TWO, new BigDecimal("0.5")))
        .hasToString("[1, 1.5, 2.0]");
    long day = DateTimes.MICROS_PER_DAY;
    assertThat(generateSeries(DataType.TIMESTAMP, 0L, 60 * day, new Interval(1, 0, 0).encode()))
        .containsExactly(0L, 31 * day, 60 * day);
  }

  @Test
  void stopsUnboundedSeriesAtLimit() {
    try (TestContext context = new TestContext(directory, 1, TestContext.AMPLE_BYTES)) {
      RowSource series =
          TableFunctions.evaluate(
              context,
              createNode(DataType.BIGINT, DataType.BIGINT, 2),
              createRow(1L, Long.MAX_VALUE),
              ZoneOffset.UTC);
      assertThat(collectRows(Limit.limitRows(series, 5000, 1))).containsExactly(createRow(5001L));
    }
  }

  @Test
  void unnestsArrayOfEachRow() {
    ByteString array = ArrayValues.encode(createRow(4L, null));
    List<List<Object>> rows =
        List.of(
            createRow(array), createRow((Object) null), createRow(ArrayValues.encode(List.of())));
    try (TestContext context = new TestContext(directory, 1, TestContext.AMPLE_BYTES)) {
      PlanNode.TableFunction node =
          createNode(DataType.createArray(DataType.UNKNOWN), DataType.BIGINT, 1);
      RowSource input = context.createSource(List.of(Representation.BYTES), rows);
      assertThat(
              collectRows(
                  TableFunctions.expandRows(
                      context, node, () -> batch -> batch::getRow, ZoneOffset.UTC, input)))
          .containsExactly(createRow(array, 4L), createRow(array, null));
    }
  }

  private List<Object> generateSeries(DataType type, Object... arguments) {
    try (TestContext context = new TestContext(directory, 1, TestContext.AMPLE_BYTES)) {
      RowSource series =
          TableFunctions.evaluate(
              context,
              createNode(type, type, arguments.length),
              createRow(arguments),
              ZoneOffset.UTC);
      return collectRows(series).stream().map(List::getFirst).toList();
    }
  }

  private static PlanNode.TableFunction createNode(
      DataType firstArgumentType, DataType resultType, int argumentCount) {
    FunctionSignature function =
        TableFunctions.getSignatures().stream()
            .filter(
                signature ->
                    signature.argumentTypes().size() == argumentCount
                        && signature.argumentTypes().getFirst().equals(firstArgumentType))
            .findFirst()
            .orElseThrow();
    return new PlanNode.TableFunction(
        function, List.of(), List.of(new Column(0, "value", resultType)));
  }
}
