package io.lepanto.integration.query;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The tables that random queries read. They have the same columns, with NULLs, duplicates and a hot
 * value, but differ in size, key and placement.
 */
final class RandomTables {
  /** The SQL types that queries do not mix, each with the name that casts use. */
  enum Type {
    INTEGER("bigint"),
    NUMERIC("numeric"),
    TEXT("text"),
    BOOLEAN("boolean"),
    DATE("date");

    private final String sqlName;

    Type(String sqlName) {
      this.sqlName = sqlName;
    }

    String getSqlName() {
      return sqlName;
    }
  }

  /** A SQL expression, usually a column reference. */
  record Value(String sql, Type type) {}

  record Table(String name, int rowCount, String keyClause, String distributionClause) {}

  /** The column {@code id} is unique in every table. */
  static final List<Value> COLUMNS =
      List.of(
          new Value("id", Type.INTEGER),
          new Value("k", Type.INTEGER),
          new Value("v", Type.INTEGER),
          new Value("n", Type.NUMERIC),
          new Value("s", Type.TEXT),
          new Value("b", Type.BOOLEAN),
          new Value("d", Type.DATE));

  /** In ascending order of size. The largest spills under a small memory limit. */
  static final List<Table> TABLES =
      List.of(
          new Table("empty", 0, ", PRIMARY KEY (id)", ""),
          new Table("tiny", 3, ", PRIMARY KEY (id)", ""),
          new Table("copied", 9, ", PRIMARY KEY (id)", "DISTRIBUTED REPLICATED"),
          new Table("heap", 25, "", "DISTRIBUTED BY (k)"),
          new Table("by_text", 40, "", "DISTRIBUTED BY (s, k)"),
          new Table("composite", 60, ", PRIMARY KEY (v, id)", "DISTRIBUTED BY (v)"),
          new Table("medium", 300, ", PRIMARY KEY (id)", ""),
          new Table("large", 20_000, ", PRIMARY KEY (id)", ""));

  private static final int ROWS_PER_INSERT = 500;
  private static final List<String> WORDS =
      List.of("", "a", "ab", "B", "b%", "ticket", "é", "zebra crossing");

  private RandomTables() {}

  /** Creates and fills the tables. Equal seeds give equal rows. */
  static void createTables(Connection connection, long seed, boolean isLepanto)
      throws SQLException {
    createTables(connection, TABLES, seed, isLepanto);
  }

  static void createTables(Connection connection, List<Table> tables, long seed, boolean isLepanto)
      throws SQLException {
    Random random = new Random(seed);
    try (Statement statement = connection.createStatement()) {
      for (Table table : tables) {
        statement.execute("DROP TABLE IF EXISTS " + table.name() + " CASCADE");
        statement.execute(
            "CREATE TABLE %s (id integer NOT NULL, k bigint, v integer, n numeric(10, 2), s text, b boolean, d date%s) %s"
                .formatted(
                    table.name(), table.keyClause(), isLepanto ? table.distributionClause() : ""));
        List<String> rows = new ArrayList<>();
        for (int id = 0; id < table.rowCount(); id++) {
          rows.add(createRow(random, table, id));
          if (rows.size() == ROWS_PER_INSERT || id == table.rowCount() - 1) {
            statement.execute("INSERT INTO " + table.name() + " VALUES " + String.join(", ", rows));
            rows.clear();
          }
        }
        if (!isLepanto) {
          statement.execute("ANALYZE " + table.name());
        }
      }
    }
  }

  /** Returns a literal from the small domain that the columns of {@code type} share. */
  static String createLiteral(Random random, Type type) {
    return switch (type) {
      case INTEGER -> "(" + random.nextInt(-2, 12) + ")";
      case NUMERIC ->
          "(%d.%s)".formatted(random.nextInt(-3, 9), random.nextBoolean() ? "00" : "25");
      case TEXT -> "'" + WORDS.get(random.nextInt(WORDS.size())) + "'::text";
      case BOOLEAN -> Boolean.toString(random.nextBoolean());
      case DATE -> "DATE '2024-%02d-%02d'".formatted(random.nextInt(1, 4), random.nextInt(27, 30));
    };
  }

  private static String createRow(Random random, Table table, int id) {
    List<String> values = new ArrayList<>(List.of(Integer.toString(id)));
    for (Value column : COLUMNS.subList(1, COLUMNS.size())) {
      boolean isNullable = !table.keyClause().contains("(" + column.sql() + ",");
      if (isNullable && random.nextInt(7) == 0) {
        values.add("NULL");
      } else if (column.sql().equals("k")) {
        values.add(Integer.toString(random.nextInt(3) == 0 ? 1 : random.nextInt(table.rowCount())));
      } else {
        values.add(createLiteral(random, column.type()));
      }
    }
    return "(" + String.join(", ", values) + ")";
  }
}
