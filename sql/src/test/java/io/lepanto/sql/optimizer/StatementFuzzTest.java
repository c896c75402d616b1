package io.lepanto.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ErrorAssertions;
import io.lepanto.sql.TestDatabase;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.explain.PlanPrinter;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.parser.SyntaxLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mutates valid statements. Each mutant must give a well-formed plan or an error with a SQLSTATE.
 */
class StatementFuzzTest {
  private static final int MUTANT_COUNT = Integer.getInteger("lepanto.fuzz.mutants", 30_000);
  private static final String SPECIAL_CHARACTERS = "'\"\\$()[];.,-*/:eE09\n\0é\ud83d";
  private static final List<List<String>> SEEDS =
      """
      SELECT DISTINCT ON ( customer ) id , total FROM orders WHERE day BETWEEN '2020-01-01' AND $1 ORDER BY customer , 2 DESC LIMIT 3 OFFSET 1
      SELECT o.id , ( SELECT max ( price ) FROM lines l WHERE l.id = o.id AND price > o.total ) FROM orders o WHERE customer NOT IN ( SELECT id FROM customers )
      SELECT * FROM customers c LEFT JOIN LATERAL ( SELECT total FROM orders WHERE customer = c.id ORDER BY day LIMIT 2 ) s ON true FULL JOIN regions r USING ( id )
      SELECT region , grouping ( region ) , count ( DISTINCT name ) , sum ( id ) FILTER ( WHERE id > 1 ) FROM customers GROUP BY ROLLUP ( region , name ) HAVING count ( * ) > 1
      SELECT sum ( total ) OVER ( w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW ) , row_number ( ) OVER w FROM orders WINDOW w AS ( PARTITION BY customer ORDER BY id )
      WITH c AS ( SELECT id FROM customers ) SELECT id FROM c INTERSECT ALL SELECT customer FROM orders o WHERE EXISTS ( SELECT 1 FROM c WHERE id < o.total UNION VALUES ( 1 ) )
      SELECT CASE id WHEN 1 THEN E'a' ELSE name END , ( id , region ) < ( 1 , 2.5 ) , id = ANY ( '{1}' ) , id > ALL ( SELECT total FROM orders WHERE customer = c.id ) FROM customers c
      SELECT n , generate_series ( 1 , id ) , nullif ( id , NULL ) :: numeric ( 5 , 2 ) FROM regions , generate_series ( id , 9 ) n WHERE name IS NOT NULL OR NOT false
      SELECT percentile_disc ( 0.5 ) WITHIN GROUP ( ORDER BY ( SELECT total ) ) , count ( DISTINCT ( id , day ) ) FROM orders GROUP BY generate_series ( 1 , customer )
      INSERT INTO customers AS c VALUES ( 1 , 2 , DEFAULT ) , ( $1 , 3 , 'b' ) ON CONFLICT ( id ) DO UPDATE SET name = excluded.name WHERE c.region = 1 RETURNING *
      UPDATE orders o SET total = ( SELECT count ( * ) FROM lines WHERE id = o.id ) FROM customers c WHERE c.id = customer RETURNING c.name
      DELETE FROM customers USING regions r WHERE region = r.id AND r.name LIKE 'a%' RETURNING ( SELECT 1 )
      CREATE TABLE t ( a int PRIMARY KEY , b text DEFAULT 'x' NOT NULL UNIQUE , CHECK ( a > 0 ) ) DISTRIBUTED BY ( a )
      ALTER TABLE customers ADD COLUMN extra int DEFAULT 1 CHECK ( extra < id ) , DROP name CASCADE
      CREATE OR REPLACE VIEW v ( a ) AS SELECT id , name FROM regions
      COPY ( SELECT id FROM orders ) TO STDOUT WITH ( FORMAT csv ) ; BEGIN READ ONLY ; SET a = 1 ; EXPLAIN ANALYZE TABLE lines"""
          .lines()
          .map(line -> List.of(line.split(" ")))
          .toList();

  private final TestOptimizer optimizer = new TestOptimizer();

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void plansOrRejectsEveryMutant(long seed) {
    Random random = new Random(seed);
    int acceptedCount = 0;
    for (int index = 0; index < MUTANT_COUNT; index++) {
      String sql = createMutant(random);
      try {
        Parser.parseStatements(sql).forEach(this::planStatement);
        acceptedCount++;
      } catch (DatabaseException e) {
        assertThat(e.getSqlState()).as(sql).isNotEqualTo(SqlState.INTERNAL_ERROR);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("defect in: " + sql, e);
      }
    }
    assertThat(acceptedCount).isGreaterThan(MUTANT_COUNT / 100);
  }

  /** Deepens a statement until it is refused, which must precede the exhaustion of the stack. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT %s FROM orders;  total;             %s + 1
          SELECT %s FROM orders;  total;             abs(%s)
          SELECT %s FROM orders;  total;             CASE WHEN id = 1 THEN %s END
          SELECT %s;              1;                 (SELECT max(total) + %s FROM orders)
          SELECT %s;              true;              EXISTS (SELECT 1 FROM orders WHERE %s)
          SELECT 1 FROM %s;       orders;            (SELECT DISTINCT total + 1 AS total FROM %s) s
          SELECT 1 FROM %s;       orders;            %s LEFT JOIN (SELECT 1) ON true
          %s;                     SELECT 1;          %s EXCEPT SELECT 2
          %s;                     TABLE orders;      WITH a AS (%s) SELECT * FROM a
          """)
  void refusesDeepStatementsBeforeTheStackOverflows(String statement, String core, String wrapper) {
    ErrorAssertions.assertFailure(
        "54001",
        () -> {
          String nested = core;
          for (int depth = 0; depth <= SyntaxLimits.MAX_DEPTH; depth++) {
            nested = wrapper.replace("%s", nested);
            if (depth % 10 == 0) {
              Parser.parseStatements(statement.replace("%s", nested)).forEach(this::planStatement);
            }
          }
        });
  }

  private void planStatement(Statement statement) {
    TestDatabase database = optimizer.getDatabase();
    switch (statement) {
      case DataStatement data ->
          PlanPrinter.formatPlan(
              optimizer.optimizeStatement(
                  database.getAnalyzer().analyzeStatement(data, database, List.of())),
              true,
              _ -> List.of());
      case DefinitionStatement definition ->
          database.getAnalyzer().analyzeDefinition(definition, database, () -> 1);
      case Statement.Copy copy -> database.getAnalyzer().analyzeCopy(copy, database);
      default -> {}
    }
  }

  /** Replaces a run of words by a run from any seed, and sometimes also damages a character. */
  private static String createMutant(Random random) {
    List<String> words = new ArrayList<>(SEEDS.get(random.nextInt(SEEDS.size())));
    List<String> donor =
        random.nextBoolean() ? List.copyOf(words) : SEEDS.get(random.nextInt(SEEDS.size()));
    List<String> target = chooseRun(words, random);
    target.clear();
    target.addAll(chooseRun(donor, random));
    StringBuilder sql = new StringBuilder(String.join(" ", words));
    if (random.nextInt(8) == 0) {
      sql.insert(
          random.nextInt(sql.length() + 1),
          SPECIAL_CHARACTERS.charAt(random.nextInt(SPECIAL_CHARACTERS.length())));
    }
    return sql.toString();
  }

  private static List<String> chooseRun(List<String> words, Random random) {
    int startIndex = random.nextInt(words.size());
    int length = random.nextInt(random.nextBoolean() ? 3 : 20);
    return words.subList(startIndex, Math.min(startIndex + length, words.size()));
  }
}
