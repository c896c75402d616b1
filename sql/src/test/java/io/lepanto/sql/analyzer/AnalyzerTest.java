package io.lepanto.sql.analyzer;

import static io.lepanto.sql.ErrorAssertions.assertFailure;
import static io.lepanto.sql.ErrorAssertions.assertFailureAtMarker;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.TestDatabase;
import io.lepanto.sql.analyzer.result.AnalyzedCopy;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.parser.Parser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers what the SQL scripts of the integration tests cannot observe. */
class AnalyzerTest {
  private final TestDatabase database =
      new TestDatabase(
          "CREATE TABLE t (id bigint PRIMARY KEY, n integer, label varchar(5) DEFAULT 'x', day date)");

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT * FROM t WHERE id = $2 AND $1 < day;     [date, bigint]
          SELECT $1, n + $2, abs($3) FROM t LIMIT $4;     [text, integer, double precision, bigint]
          SELECT * FROM t WHERE n IN ($1, $2) AND $3;     [integer, integer, boolean]
          SELECT * FROM t WHERE id = ANY ($1);            [bigint[]]
          SELECT coalesce($1, n), $1 IS NULL FROM t;      [integer]
          SELECT $1 UNION SELECT day FROM t;              [date]
          INSERT INTO t VALUES ($1, $2, $3), ($4, 1, $3); [bigint, integer, character varying, bigint]
          INSERT INTO t (day, id) SELECT $1, $2::int;     [date, integer]
          UPDATE t SET day = $1 WHERE label LIKE $2;      [date, text]
          """)
  void infersParameterTypes(String sql, String expectedTypes) {
    assertThat(database.analyzeStatement(sql).parameterTypes()).hasToString(expectedTypes);
  }

  @Test
  void keepsDeclaredParameterTypes() {
    assertThat(
            database
                .analyzeStatement(
                    "SELECT * FROM t WHERE id = $1 AND day = $2",
                    DataType.SMALLINT,
                    DataType.UNKNOWN)
                .parameterTypes())
        .containsExactly(DataType.SMALLINT, DataType.DATE);
    assertFailure(
        "42883", () -> database.analyzeStatement("SELECT * FROM t WHERE id = $1", DataType.TEXT));
  }

  @Test
  void refusesParametersWithoutOneType() {
    assertFailure("42P18", () -> database.analyzeStatement("SELECT $2::int"));
    assertFailure("42P18", () -> database.analyzeStatement("SELECT $1 IS NULL"));
    assertFailure(
        "42P08", () -> database.analyzeStatement("INSERT INTO t (id, day) SELECT $1, $1"));
    assertFailure("42P02", () -> database.applyDefinition("CREATE VIEW v AS SELECT $1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 FROM @u;                42P01; relation "u" does not exist
          SELECT @t.m FROM t;              42703; column t.m does not exist
          SELECT @id FROM t, t u;          42702; column reference "id" is ambiguous
          SELECT n @= label FROM t;        42883; operator does not exist: integer = character varying
          SELECT day @+ '1' FROM t;        42725; operator is not unique: date + unknown
          SELECT @abs(day) FROM t;         42883; function abs(date) does not exist
          SELECT n + @'x' FROM t;          22P02; invalid input syntax for type integer: "x"
          SELECT 1 FROM t WHERE @n + 1;    42804; argument of WHERE must be type boolean, not type integer
          SELECT coalesce(n, @day) FROM t; 42804; COALESCE types integer and date cannot be matched
          SELECT day@::int FROM t;         42846; cannot cast type date to integer
          SELECT max(@max(n)) FROM t;      42803; aggregate function calls cannot be nested
          SELECT max(n), @n FROM t u;      42803; column "u.n" must appear in the GROUP BY clause or be used in an aggregate function
          UPDATE t SET n = @day;           42804; column "n" is of type integer but expression is of type date
          """)
  void reportsPostgresqlMessagesAndPositions(
      String markedSql, String expectedCode, String expectedMessage) {
    assertFailureAtMarker(markedSql, expectedCode, expectedMessage, database::analyzeStatement);
  }

  @Test
  void refusesExponentialExpansion() {
    assertFailure(
        "54001",
        () ->
            database.analyzeStatement("SELECT " + "nullif(".repeat(60) + "1" + ", 2)".repeat(60)));
    database.applyDefinition("CREATE VIEW v AS SELECT 1 AS n");
    database.applyDefinition("CREATE OR REPLACE VIEW v AS SELECT n FROM v");
    assertFailure("54001", () -> database.analyzeStatement("SELECT * FROM v"));
  }

  @Test
  void listsTheRelationsBehindViews() {
    database.applyDefinition("CREATE VIEW v AS SELECT id FROM t");
    assertThat(database.analyzeStatement("SELECT * FROM v").relations())
        .extracting(Relation::name)
        .containsExactly("v", "t");
  }

  @Test
  void describesTheFieldsOfCopy() {
    Statement.Copy copy =
        (Statement.Copy) Parser.parseStatements("COPY t (day, id) FROM STDIN").getFirst();
    AnalyzedCopy analyzed = database.getAnalyzer().analyzeCopy(copy, database);
    assertThat(analyzed.columnNames()).containsExactly("day", "id");
    assertThat(analyzed.columnTypes()).containsExactly(DataType.DATE, DataType.BIGINT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          (a int, b int, PRIMARY KEY (b, a));                    [1, 0]; [1]
          (a int, b int, PRIMARY KEY (b, a)) DISTRIBUTED BY (a); [1, 0]; [0]
          (a int PRIMARY KEY) DISTRIBUTED REPLICATED;            [0];    []
          (a int);                                               [1];    [1]
          (a int NOT NULL) DISTRIBUTED BY (a);                   [0, 1]; [0]
          """)
  void choosesTheKeyAndTheDistribution(
      String definition, String expectedKey, String expectedDistribution) {
    database.applyDefinition("CREATE TABLE u " + definition);
    assertThat(database.getTable("u").schema().keyColumns()).hasToString(expectedKey);
    assertThat(database.getTable("u").schema().distributionColumns())
        .hasToString(expectedDistribution);
  }

  @Test
  void addsAColumnWithAConstantDefaultWithoutRewritingTheTable() {
    TableDescriptor before = database.getTable("t");
    assertThat(database.applyDefinition("ALTER TABLE t ADD c bigint NOT NULL DEFAULT 7").load())
        .isNull();
    TableDescriptor after = database.getTable("t");
    assertThat(after.schema().tableId()).isEqualTo(before.schema().tableId());
    assertThat(after.version()).isNotEqualTo(before.version());
    assertThat(after.schema().columns().getLast().missingValue()).isEqualTo(7L);
  }
}
