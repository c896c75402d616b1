package io.lepanto.integration.node;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates one wide, deep or expensive statement from a seed. Sizes are log-uniform. */
final class ExpensiveStatements {
  private static final int WIDE_COLUMN_COUNT = 300;

  /** Creates the tables that the statements use. */
  static final List<String> SETUP =
      List.of(
          "CREATE TABLE numbers (id bigint PRIMARY KEY, n integer, amount numeric, body text)",
          "INSERT INTO numbers SELECT g, g % 1000, g / 7.0, md5(g::text)"
              + " FROM generate_series(1, 100000) g",
          "CREATE TABLE documents (id bigint PRIMARY KEY, n integer, amount numeric, body text)",
          "INSERT INTO documents SELECT g, g, g, repeat('ab ', 1 << g)"
              + " FROM generate_series(1, 20) g",
          "CREATE TABLE wide AS SELECT g AS id, %s FROM generate_series(1, 10000) g"
              .formatted(joinItems(WIDE_COLUMN_COUNT, ", ", "g + %1$d AS c%1$d"::formatted)),
          "CREATE TABLE sink (id bigint, body text)");

  /** Functions from text to text, in which # is the argument. */
  private static final List<String> TEXT_FUNCTIONS =
      List.of(
          "upper(#)",
          "initcap(#)",
          "reverse(#)",
          "(# || body)",
          "repeat(#, 30)",
          "repeat(#, 5000)",
          "lpad(#, 9000000, 'é')",
          "replace(#, 'a', 'aaaaaaaa')",
          "translate(#, 'ab', '€')",
          "split_part(#, ' ', 2)",
          "regexp_replace(#, '.', '\\&\\&', 'g')",
          "regexp_split_to_array(#, '')::text",
          "string_to_array(#, NULL)::text",
          "array_to_string(string_to_array(#, ' '), body)",
          "('{' || translate(#, ' {}', ',') || '0}')::text[]::text",
          "encode(convert_to(#, 'UTF8'), 'hex')",
          "format('%1$s%1$L%1$I', #)",
          "concat(#, body, body, body, body, body, body, body)",
          "(body LIKE (#) || '%')::text",
          "(body ~ (#))::text",
          "coalesce(nullif(#, 'x'), body)",
          "CASE WHEN id % 7 > 0 THEN # ELSE body END");

  private final SplittableRandom random;

  private ExpensiveStatements(long seed) {
    random = new SplittableRandom(seed);
  }

  static String generateStatement(long seed) {
    ExpensiveStatements generator = new ExpensiveStatements(seed);
    List<Supplier<String>> kinds =
        List.of(
            generator::generateWideExpression,
            generator::generateLargeValues,
            generator::generateWideOperator,
            generator::generateLargeValues,
            generator::generateLargePlan,
            generator::generateManyRows);
    return kinds.get((int) (seed % kinds.size())).get();
  }

  private String generateWideExpression() {
    int width = drawSize(100, 30_000);
    String expression =
        switch (random.nextInt(8)) {
          case 0 ->
              "CASE n " + joinItems(width, " ", "WHEN %1$d THEN id + %1$d"::formatted) + " END";
          case 1 -> joinItems(width, " OR ", "(n + id = -%1$d AND body <> '%1$d')"::formatted);
          case 2 -> joinItems(width, " AND ", "(n + id > -%1$d OR amount = %1$d)"::formatted);
          case 3 ->
              "coalesce(" + joinItems(width, ", ", "nullif(n + %1$d, n + %1$d)"::formatted) + ")";
          case 4 -> "id IN (" + joinItems(width, ", ", "n * %d"::formatted) + ")";
          case 5 -> "id IN (" + joinItems(width * 10, ",", Integer::toString) + ")";
          case 6 -> "ARRAY[" + joinItems(width, ", ", "body || %d"::formatted) + "]";
          default -> "greatest(" + joinItems(width, ", ", "amount / %d"::formatted) + ")";
        };
    return drawItem(
            "SELECT count(#) FROM numbers",
            "SELECT # FROM documents WHERE id = 17",
            "SELECT count(*) FROM numbers WHERE (#) IS NOT NULL")
        .replace("#", expression);
  }

  private String generateLargeValues() {
    String expression = drawItem("body", "body", "body", "(amount * 1e20000)::text");
    for (int depth = drawSize(1, 12); depth > 0; depth--) {
      expression =
          TEXT_FUNCTIONS.get(random.nextInt(TEXT_FUNCTIONS.size())).replace("#", expression);
    }
    String rows =
        drawItem(
            "numbers",
            "documents",
            "documents WHERE id = " + random.nextInt(12, 21),
            "numbers WHERE id IN (" + joinItems(drawSize(1, 1000), ",", Integer::toString) + ")",
            "(SELECT a.id, a.amount, b.body FROM numbers a, documents b WHERE b.id = 16) t");
    return consumeRows("SELECT id, " + expression + " AS body FROM " + rows);
  }

  private String generateWideOperator() {
    String item =
        drawItem(
            "count(DISTINCT #)",
            "stddev(#)",
            "array_agg(#)",
            "max(repeat((#)::text, 100))",
            "string_agg((#)::text, ',' ORDER BY #)",
            "sum(#) OVER (PARTITION BY # % 10 ORDER BY id)",
            "array_agg(#) OVER (ORDER BY id)",
            "lag(#) OVER (ORDER BY id)",
            "sum(# * 1e9000)");
    String items =
        joinItems(
            drawSize(10, 1500),
            ", ",
            index ->
                item.replace("#", "(c%d + %d)".formatted(index % WIDE_COLUMN_COUNT + 1, index)));
    String grouping = item.contains("OVER") ? "" : drawItem("", " GROUP BY id % 9", " GROUP BY c1");
    return "SELECT " + items + " FROM wide" + grouping;
  }

  private String generateLargePlan() {
    int size = drawSize(8, 600);
    return switch (random.nextInt(9)) {
      case 0 ->
          joinItems(size, " UNION ALL ", "SELECT DISTINCT id + %d, body FROM numbers"::formatted);
      case 1 ->
          "SELECT count(*) FROM numbers t "
              + joinItems(size, " ", "JOIN numbers t%1$d ON t%1$d.body = t.body"::formatted);
      case 2 ->
          "SELECT " + joinItems(size, ", ", "(SELECT max(body) || %d FROM documents)"::formatted);
      case 3 -> "INSERT INTO sink VALUES " + joinItems(size * 300, ",", "(%d,'')"::formatted);
      case 4 -> chainQueries(size, "SELECT a.id, b.body FROM # a, # b WHERE a.id = b.id");
      case 5 -> chainQueries(size, "SELECT id - id AS id, body || body AS body FROM #");
      case 6 -> chainQueries(size, "SELECT * FROM # UNION ALL SELECT * FROM #");
      case 7 -> "SELECT " + "nullif(".repeat(size) + "n" + ", 1)".repeat(size) + " FROM documents";
      default ->
          "SELECT count(*) FROM wide GROUP BY CUBE (%s)"
              .formatted(joinItems(random.nextInt(6, 13), ", ", "c%d"::formatted));
    };
  }

  private String generateManyRows() {
    int rowCount = drawSize(100_000, 1_000_000_000);
    return consumeRows(
        drawItem(
            "SELECT g AS id, g::text AS body FROM generate_series(1, %d) g".formatted(rowCount),
            "SELECT a.id * b.id AS id, b.body FROM numbers a JOIN numbers b USING (n)",
            "SELECT a.id, b.body FROM numbers a, documents b",
            "SELECT id, unnest(string_to_array(body, NULL)) AS body FROM documents"));
  }

  /** Passes the columns id and body of {@code query} to the client or to a blocking operator. */
  private String consumeRows(String query) {
    return drawItem(
            "#",
            "#",
            "SELECT * FROM (#) q ORDER BY body DESC, id",
            "SELECT * FROM (#) q ORDER BY body, id LIMIT 5000",
            "SELECT count(*) FROM (SELECT DISTINCT * FROM (#) q) d",
            "SELECT id, max(body) FROM (#) q GROUP BY id",
            "SELECT length(string_agg(body, '')) FROM (#) q GROUP BY id % 100",
            "SELECT cardinality(ARRAY(SELECT body FROM (#) q))",
            "SELECT max(body) OVER (ORDER BY id ROWS 9 PRECEDING) FROM (#) q",
            "SELECT count(*) FROM (#) a FULL JOIN (#) b USING (id, body)",
            "INSERT INTO sink #")
        .replace("#", query);
  }

  /** Returns {@code length} queries, in each of which # is the previous one. */
  private String chainQueries(int length, String query) {
    String template = "q%d AS " + drawItem("", "NOT MATERIALIZED") + " (%s)";
    return "WITH q0 AS (SELECT id, body FROM numbers), %s SELECT max(body) FROM q%d WHERE id >= 0"
        .formatted(
            joinItems(
                length,
                ", ",
                index -> template.formatted(index, query.replace("#", "q" + (index - 1)))),
            length);
  }

  private int drawSize(int minimum, int maximum) {
    return (int) Math.round(Math.exp(random.nextDouble(Math.log(minimum), Math.log(maximum))));
  }

  private String drawItem(String... items) {
    return items[random.nextInt(items.length)];
  }

  static String joinItems(int count, String separator, IntFunction<String> items) {
    return IntStream.rangeClosed(1, count).mapToObj(items).collect(Collectors.joining(separator));
  }
}
