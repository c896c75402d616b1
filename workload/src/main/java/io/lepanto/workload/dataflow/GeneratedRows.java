package io.lepanto.workload.dataflow;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Fills a table with generated rows, each on the node that stores it, so that a load needs neither
 * the client's link nor an exchange.
 */
final class GeneratedRows {
  /** The table is distributed by this many seeds for each node, the same number on every one. */
  private static final int SEEDS_PER_NODE = 64;

  private static final String SEED_TABLE = "bench_seeds";

  /** A column, whose {@code expression} may use {@code id} and {@code seed}. */
  record Column(String name, String type, String expression) {
    Column(String name, String expression) {
      this(name, "bigint", expression);
    }
  }

  private GeneratedRows() {}

  /** Returns an expression of {@code id} that looks random, in {@code [0, 2^31)}. */
  static String scrambleId(int salt) {
    String mixed = "((id * %d + %d) %% 2147483647)".formatted(48_271 + 2 * salt, salt);
    return "(%1$s * %1$s / 7 %% 2147483647)".formatted(mixed);
  }

  /**
   * Replaces {@code table} with one of about {@code rowCount} rows. Its first columns are {@code
   * seed} and {@code id}, which counts from 0.
   */
  static void createTable(QueryMeter meter, String table, long rowCount, List<Column> columns)
      throws SQLException {
    int nodeCount = meter.countNodes();
    int seedCount = SEEDS_PER_NODE * nodeCount;
    meter.executeStatements(
        "DROP TABLE IF EXISTS %s, %s".formatted(table, SEED_TABLE),
        "CREATE TABLE %s (seed bigint PRIMARY KEY, ordinal bigint)".formatted(SEED_TABLE),
        """
        INSERT INTO %s SELECT seed, (rank - 1) * %d + fragment
        FROM (SELECT i::bigint AS seed, lepanto_fragment(i) AS fragment,
                     row_number() OVER (PARTITION BY lepanto_fragment(i) ORDER BY i) AS rank
              FROM generate_series(1, %d) i) AS candidates
        WHERE rank <= %d
        """
            .formatted(SEED_TABLE, nodeCount, 3 * seedCount, SEEDS_PER_NODE),
        """
        CREATE TABLE %s (seed bigint, id bigint, %s, PRIMARY KEY (id, seed)) DISTRIBUTED BY (seed)
        """
            .formatted(
                table,
                columns.stream()
                    .map(column -> column.name() + " " + column.type())
                    .collect(Collectors.joining(", "))),
        """
        INSERT INTO %s SELECT seed, id, %s
        FROM (SELECT seed, step::bigint * %d + ordinal AS id
              FROM %s, generate_series(0, %d) step) AS ids
        """
            .formatted(
                table,
                columns.stream().map(Column::expression).collect(Collectors.joining(", ")),
                seedCount,
                SEED_TABLE,
                Math.ceilDiv(rowCount, seedCount) - 1),
        "DROP TABLE " + SEED_TABLE);
  }
}
