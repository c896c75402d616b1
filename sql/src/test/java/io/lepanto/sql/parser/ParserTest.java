package io.lepanto.sql.parser;

import static io.lepanto.sql.ErrorAssertions.assertFailure;
import static io.lepanto.sql.ErrorAssertions.assertFailureAtMarker;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.sql.ast.SessionStatement;
import io.lepanto.sql.ast.TransactionStatement;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.StringLiteral;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
  private static String formatWithoutPositions(Object tree) {
    return tree.toString().replaceAll("position=\\d+", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          a OR b AND NOT c = d;        a OR (b AND (NOT (c = d)))
          a & b = c | d;               (a & b) = (c | d)
          a | b & c;                   (a | b) & c
          a << b + c * d ^ e;          a << (b + (c * (d ^ e)))
          -a ^ b ^ c;                  ((-a) ^ b) ^ c
          -a::int;                     -(a::int)
          ~a + b;                      ~(a + b)
          a = b IS NULL;               (a = b) IS NULL
          a = b LIKE c || d;           a = (b LIKE (c || d))
          a BETWEEN b AND c AND d;     (a BETWEEN b AND c) AND d
          NOT a IN (b) OR c;           (NOT (a IN (b))) OR c
          a + b AT TIME ZONE c;        a + (b AT TIME ZONE c)
          a<-b;                        a < (-b)
          a OPERATOR(pg_catalog.~) b;  a ~ b
          a != b;                      a <> b
          """)
  void groupsOperatorsByPostgresqlPrecedence(String implicit, String explicit) {
    assertThat(formatWithoutPositions(Parser.parseExpression(implicit)))
        .isEqualTo(formatWithoutPositions(Parser.parseExpression(explicit)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 +@;                       syntax error at end of input
          @SELEC 1;                          syntax error at or near "SELEC"
          SELECT '😀' FROM @WHERE;           syntax error at or near "WHERE"
          SELECT 1 < 2 @< 3;                 syntax error at or near "<"
          SELECT * FROM a JOIN b @WHERE x;   syntax error at or near "WHERE"
          SELECT @'abc;                      unterminated quoted string at or near "'abc"
          SELECT @"";                        zero-length delimited identifier at or near "\"""
          SELECT 1 @/* a /* b */;            unterminated /* comment at or near "/* a /* b */"
          SELECT @12abc;                     trailing junk after numeric literal at or near "12abc"
          """)
  void reportsTheTokenAndPositionOfSyntaxErrors(String markedSql, String expectedMessage) {
    assertFailureAtMarker(markedSql, "42601", expectedMessage, Parser::parseStatements);
  }

  @Test
  void decodesStringConstants() {
    assertThat(Parser.parseExpression("'a''b' -- comment\n 'c\\n'"))
        .isEqualTo(new StringLiteral("a'bc\\n", 1));
    assertThat(Parser.parseExpression("E'\\'\\n\\xc3\\251\\ud83d\\ude00'"))
        .isEqualTo(new StringLiteral("'\né😀", 1));
    assertFailure("22021", () -> Parser.parseExpression("E'\\xff'"));
    assertFailure("22021", () -> Parser.parseExpression("E'\\0'"));
  }

  @Test
  void truncatesIdentifiersAtACharacterBoundary() {
    assertThat(Parser.parseExpression("É".repeat(40)))
        .isEqualTo(new ColumnName(List.of(), "É".repeat(31), 1));
  }

  @Test
  void splitsStatementsAndOmitsEmptyOnes() {
    assertThat(Parser.parseStatements(" ; -- nothing")).isEmpty();
    assertThat(
            Parser.parseStatements(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;; SET LOCAL A.b TO 'x;', -1; SHOW TIME ZONE; END"))
        .containsExactly(
            new TransactionStatement.Begin("BEGIN", true),
            new SessionStatement.SetSetting("a.b", List.of("x;", "-1"), true),
            new SessionStatement.ShowSetting("timezone"),
            new TransactionStatement.Commit());
  }

  @Test
  void translatesTheLegacyOptionsOfCopy() {
    assertThat(
            formatWithoutPositions(
                Parser.parseStatements(
                    "COPY t (a) FROM STDIN WITH CSV HEADER DELIMITER AS ';' FORCE NOT NULL a")))
        .isEqualTo(
            formatWithoutPositions(
                Parser.parseStatements(
                    "COPY t (a) FROM STDIN (FORMAT csv, HEADER, DELIMITER ';', FORCE_NOT_NULL (a))")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT ALL ON t TO u WITH GRANT OPTION",
        "CREATE UNIQUE INDEX i ON t (a) WHERE a > 0",
        "CREATE UNIQUE INDEX ON t (a) NULLS NOT DISTINCT",
        "CREATE INDEX ON t (lower(a))",
        "CREATE INDEX ON t ((a + 1))",
        "CREATE INDEX ON t (a text_pattern_ops)",
        "CREATE INDEX ON t USING gin (a)",
        "CREATE INDEX ON t (a) WITH (fillfactor = 70)",
        "ALTER INDEX i SET TABLESPACE s",
        "REINDEX DATABASE d",
        "CREATE TABLE t (a int GENERATED ALWAYS AS (1) STORED)",
        "CREATE TABLE t (a int, FOREIGN KEY (a) REFERENCES u DEFERRABLE)",
        "CREATE TABLE t (a int UNIQUE DEFERRABLE)",
        "CREATE TABLE t (a int) PARTITION BY RANGE (a)",
        "CREATE TABLE t (a int) WITH (fillfactor = 50)",
        "ALTER TABLE t ALTER a TYPE text",
        "COPY t FROM '/path'",
        "EXPLAIN (FORMAT json) SELECT 1",
        "DECLARE c SCROLL CURSOR FOR SELECT 1",
        "SELECT * FROM t TABLESAMPLE SYSTEM (1)",
        "SELECT count(*) OVER (ROWS 1 PRECEDING EXCLUDE TIES)",
        "SELECT 1 FETCH FIRST ROW WITH TIES"
      })
  void refusesUnsupportedSyntax(String sql) {
    assertFailure("0A000", () -> Parser.parseStatements(sql));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT;           (
          SELECT;           NOT
          SELECT;           -
          SELECT;           CASE WHEN
          SELECT;           ARRAY[1,
          SELECT;           1 +
          SELECT a;         ::int
          SELECT a;         [1]
          SELECT 1;         UNION SELECT 1
          SELECT 1 FROM t;  , t
          SELECT 1 FROM t;  JOIN t
          SELECT 1 FROM t;  CROSS JOIN t
          """)
  void refusesDeepNesting(String prefix, String repeated) {
    assertFailure("54001", () -> Parser.parseStatements(prefix + (" " + repeated).repeat(100_000)));
  }

  @Test
  void acceptsLongFlatLists() {
    assertThat(
            Parser.parseStatements(
                "SELECT a IN (1" + ", 1".repeat(100_000) + ")" + " OR b".repeat(100_000)))
        .hasSize(1);
  }

  @Test
  void refusesOversizedText() {
    assertFailure(
        "54000", () -> Parser.parseStatements(" ".repeat(SyntaxLimits.MAX_TEXT_LENGTH + 1)));
    assertFailure(
        "54000", () -> Parser.parseStatements(";".repeat(SyntaxLimits.MAX_TOKEN_COUNT + 1)));
    assertFailure("42P02", () -> Parser.parseStatements("SELECT $65536"));
  }
}
