package io.lepanto.operator.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.PlanNode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks evaluation on batches against evaluation of each row as constants. */
class ExpressionEvaluatorTest {
  private static final int ROW_COUNT = 200;
  private static final StatementContext CONTEXT = StatementContext.DEFAULT;

  private static final List<List<String>> SAMPLES =
      List.of(
          List.of("-9223372036854775808", "9223372036854775807", "-1", "0", "1", "2", "3", "5"),
          List.of("-2", "0", "1", "2", "3"),
          List.of("0.00", "1.50", "-2.25", "3.00", "9000000000000000.00"),
          List.of("", "a", "ab", "12", "é"),
          List.of("t", "f"));

  private static final List<String> ATOMS =
      List.of(
          "a = 2",
          "a <> 3",
          "a < 1",
          "2 <= a",
          "a > 9223372036854775807",
          "a < -9223372036854775808",
          "a <> 9223372036854775807",
          "a >= b",
          "b IS NULL",
          "b IS DISTINCT FROM 1",
          "b IS NOT DISTINCT FROM NULL",
          "a IS DISTINCT FROM b",
          "a IN (1, 5, 1)",
          "b IN (0, NULL)",
          "a IN (b, 3)",
          "b = ANY ('{3,1}')",
          "b = ANY ('{}')",
          "b < ANY ('{1,NULL}')",
          "b BETWEEN 0 AND 2",
          "b = NULL",
          "n > 1.5",
          "n = 3",
          "n <= -2.251",
          "n < b",
          "n IN (1.5, 0)",
          "s = 'ab'",
          "s > 'a'",
          "s IN ('', 'é')",
          "s LIKE 'a%'",
          "f");

  private final TestPlanner planner = new TestPlanner();
  private final Random random = new Random(1);
  private final TableDescriptor table =
      planner.createTable(
          "CREATE TABLE t (a bigint, b integer, n numeric(20,2), s text, f boolean, id integer PRIMARY KEY)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN b <> 0 THEN 10 / b WHEN f THEN 1 ELSE -b END",
        "CASE WHEN s ~ '^\\d+$' THEN s::integer END",
        "CASE WHEN a BETWEEN -9 AND 9 THEN (a * 1000)::smallint END",
        "CASE WHEN f THEN n WHEN b > 1 THEN 0.125 ELSE n * n END",
        "CASE WHEN b > 3 THEN 1 / 0 ELSE b END",
        "coalesce(nullif(b, 1), CASE WHEN b IS NULL THEN 7 END, 10 / b)",
        "coalesce(s, 'none') || b",
        "b = 0 OR 10 / b > 4",
        "b <> 0 AND 10 % b = 0",
        "10 / nullif(b, 0)",
        "n * 1000 + b - 0.001",
        "(n / 7)::numeric(30,1) + n::numeric(19,1)",
        "bit_count(a & 6) + (b << 2)",
        "upper(s) || substr(s, b)",
        "greatest(a, b)",
        "least(n, b) + round(n, 1) + ceil(n) + trunc(-n)",
        "CASE WHEN n < b THEN 'low' WHEN f THEN 'high' WHEN b = 3 THEN s END",
        "least(n / 7, b, 0.5)",
        "round(n / 7, b) - floor(n / 3) * -abs(n)",
        "(n / 7) ^ 3 * CASE WHEN f THEN 0 ELSE n END",
        "lower(upper(s || 'A long text, Z[`z{') || s)",
        "split_part(s || ' x ' || s, ' ', coalesce(nullif(b, 0), 1)) || replace(s, 'a', 'éé')",
        "strpos(s || 'é and more b', 'b') + length(right(s || s, b))",
        "(s || b) ~ '^(a|é)b?[0-9]$'"
      })
  void evaluatesEachRowIndependently(String sql) {
    PlanNode.Project project = analyzeExpression(sql);
    Expression expression = project.expressions().getLast();
    List<Column> layout = project.input().getOutputs();
    ExpressionEvaluator evaluator = ExpressionEvaluator.compile(expression, layout);
    for (boolean hasNulls : new boolean[] {true, false, true}) {
      RowBatch batch = generateBatch(hasNulls);
      ColumnVector actual = evaluator.evaluate(batch, CONTEXT);
      assertThat(actual.getSize()).isEqualTo(ROW_COUNT);
      for (int row = 0; row < ROW_COUNT; row++) {
        assertThat(actual.getValue(row))
            .isEqualTo(evaluateAsConstant(expression, layout, batch.getRow(row)));
      }
    }
  }

  @Test
  void selectsExactlyTheTrueRowsAndDerivesConstraintsThatAllowThem() {
    for (int iteration = 0; iteration < 500; iteration++) {
      String sql = "(" + generateCondition(3) + ") AND true";
      PlanNode.Project project = analyzeExpression(sql);
      Expression condition = project.expressions().getLast();
      List<Column> layout = project.input().getOutputs();
      RowBatch batch = generateBatch(iteration % 4 != 0);
      ColumnVector values = ExpressionEvaluator.compile(condition, layout).evaluate(batch, CONTEXT);
      ScanConstraint constraint =
          ScanConstraints.derive(new PlanNode.Scan(table, layout, layout, condition), CONTEXT);
      List<Integer> expectedRows = new ArrayList<>();
      for (int row = 0; row < ROW_COUNT; row += 2) {
        Object expected = evaluateAsConstant(condition, layout, batch.getRow(row));
        assertThat(values.getValue(row)).as(sql).isEqualTo(expected);
        if (Objects.equals(expected, 1L)) {
          expectedRows.add(row);
          assertThat(constraint.allowsRow(batch.getRow(row)::get)).as(sql).isTrue();
        }
      }
      int[] selection = new int[ROW_COUNT];
      int count = RowFilter.compile(condition, layout).selectRows(batch, CONTEXT, selection);
      assertThat(IntStream.of(selection).limit(count).filter(row -> row % 2 == 0).boxed().toList())
          .as(sql)
          .isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "NULL AND false|0",
        "NULL AND true|",
        "NULL OR true|1",
        "NULL OR false|",
        "NOT NULL|",
        "1 IN (2, NULL)|",
        "1 IN (1, NULL)|1",
        "NULL::int IS DISTINCT FROM NULL|0",
        "CASE WHEN NULL THEN 1 ELSE 2 END|2"
      })
  void followsThreeValuedLogic(String sql, Long expected) {
    Expression expression = analyzeExpression(sql).expressions().getLast();
    assertThat(ExpressionEvaluator.evaluateConstant(expression, CONTEXT)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "10 / b, 22012",
    "a + 1, 22003",
    "a::integer, 22003",
    "n::numeric(5), 22003",
    "s::integer, 22P02"
  })
  void reportsErrorsOfRowsThatAreNotNull(String sql, String expectedCode) {
    PlanNode.Project project = analyzeExpression(sql);
    Projection projection = Projection.compile(project.expressions(), project.input().getOutputs());
    DatabaseException failure =
        catchThrowableOfType(
            DatabaseException.class, () -> projection.project(generateBatch(true), CONTEXT));
    assertThat(failure.getSqlState().getCode()).isEqualTo(expectedCode);
  }

  @Test
  void derivesMergedRangesFromEachContext() {
    PlanNode.Project project =
        analyzeExpression("(a IN (1, $1) OR a > 4) AND NOT a >= 9 AND length(s) = 1");
    List<Column> layout = project.input().getOutputs();
    ScanConstraints constraints =
        ScanConstraints.compile(
            new PlanNode.Scan(table, layout, layout, project.expressions().getLast()));
    ValueRange upperRange = new ValueRange(4L, false, 9L, false);
    assertThat(constraints.derive(CONTEXT.withParameters(List.of(3L))).columns())
        .containsExactly(
            new ColumnConstraint(
                0,
                List.of(ValueRange.createPoint(1L), ValueRange.createPoint(3L), upperRange),
                false));
    assertThat(constraints.derive(CONTEXT.withParameters(List.of(6L))).columns())
        .containsExactly(
            new ColumnConstraint(0, List.of(ValueRange.createPoint(1L), upperRange), false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"minute", "hour", "day", "week", "month", "quarter", "year", "century"})
  void extractsAndTruncatesBatchesLikeSingleRows(String unit) {
    StatementContext context =
        new StatementContext(List.of(), 0, 0, "Australia/Lord_Howe", 1, Map.of());
    for (String function : List.of("\"extract\"", "date_part", "date_trunc")) {
      for (String type : List.of("timestamp", "timestamptz")) {
        PlanNode.Project project =
            analyzeExpression("%s('%s', to_timestamp(a)::%s)".formatted(function, unit, type));
        ExpressionEvaluator evaluator =
            ExpressionEvaluator.compile(
                project.expressions().getLast(), project.input().getOutputs().subList(0, 1));
        RowBatch batch = RowBatch.create(List.of(Representation.LONG));
        random
            .longs(1000, -3_000_000_000L, 3_000_000_000L)
            .forEach(seconds -> batch.appendValues(List.of(seconds)));
        ColumnVector results = evaluator.evaluate(batch, context);
        List<?> actual =
            IntStream.range(0, batch.getRowCount()).mapToObj(results::getValue).toList();
        RowBatch single = RowBatch.create(batch.getRepresentations());
        for (int row = 0; row < batch.getRowCount(); row++) {
          single.gather(batch, new int[] {row}, 1);
          assertThat(actual.get(row)).isEqualTo(evaluator.evaluate(single, context).getValue(0));
        }
      }
    }
  }

  @Test
  void callsVolatileFunctionsForEachRow() {
    PlanNode.Project project = analyzeExpression("gen_random_uuid()");
    ColumnVector values =
        ExpressionEvaluator.compile(project.expressions().getLast(), List.of())
            .evaluate(generateBatch(false), CONTEXT);
    assertThat(IntStream.range(0, ROW_COUNT).mapToObj(values::getValue)).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repeat('ab', 2000000000)",
        "lpad('', 2000000000)",
        "regexp_replace(repeat('a', 9000), '.+', repeat('\\&', 9000))"
      })
  void refusesUnboundedWork(String sql) {
    Expression expression = analyzeExpression(sql).expressions().getLast();
    DatabaseException failure =
        catchThrowableOfType(
            DatabaseException.class,
            () -> ExpressionEvaluator.evaluateConstant(expression, CONTEXT));
    assertThat(failure.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  private PlanNode.Project analyzeExpression(String sql) {
    PlanNode node = planner.analyzeStatement("SELECT " + sql + " FROM t").root();
    // The outer projection only selects the column that the inner one appends.
    while (node.getInputs().getFirst() instanceof PlanNode.Project input) {
      node = input;
    }
    return (PlanNode.Project) node;
  }

  private String generateCondition(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(4)) {
      case 0 -> ATOMS.get(random.nextInt(ATOMS.size()));
      case 1 -> "NOT (" + generateCondition(depth - 1) + ")";
      case 2 -> "(" + generateCondition(depth - 1) + ") AND (" + generateCondition(depth - 1) + ")";
      default -> "(" + generateCondition(depth - 1) + ") OR (" + generateCondition(depth - 1) + ")";
    };
  }

  /** Returns random rows whose NULLs hide sample values, as a reused vector's do. */
  private RowBatch generateBatch(boolean hasNulls) {
    RowBatch batch = RowBatch.create(table.schema().getRepresentations());
    for (int index = 0; index < SAMPLES.size(); index++) {
      TypeCodec codec = TypeCodec.of(table.columns().get(index).type(), ZoneOffset.UTC);
      List<String> samples = SAMPLES.get(index);
      for (int row = 0; row < ROW_COUNT; row++) {
        batch
            .getColumn(index)
            .appendValue(codec.parseText(samples.get(random.nextInt(samples.size()))));
        if (hasNulls && random.nextInt(5) == 0) {
          batch.getColumn(index).setNull(row);
        }
      }
    }
    batch.getColumn(SAMPLES.size()).fill(0L, ROW_COUNT);
    batch.setRowCount(ROW_COUNT);
    return batch;
  }

  private static Object evaluateAsConstant(
      Expression expression, List<Column> layout, List<Object> row) {
    return ExpressionEvaluator.evaluateConstant(substituteRow(expression, layout, row), CONTEXT);
  }

  private static Expression substituteRow(
      Expression expression, List<Column> layout, List<Object> row) {
    return expression instanceof Expression.ColumnReference(Column column)
        ? new Expression.Constant(column.type(), row.get(layout.indexOf(column)))
        : ExpressionTrees.mapOperands(expression, operand -> substituteRow(operand, layout, row));
  }
}
