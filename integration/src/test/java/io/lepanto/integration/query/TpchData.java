package io.lepanto.integration.query;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** Loads TPC-H into Lepanto and DuckDB, and reads its queries from the generator's jar. */
final class TpchData {
  static final int QUERY_COUNT = 22;

  private static final Map<String, String> COMPOSITE_KEYS =
      Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");
  private static final List<String> REPLICATED_TABLES = List.of("nation", "region");

  private TpchData() {}

  /** Creates and fills the tables in both databases, through files in {@code directory}. */
  static void loadTables(Connection lepanto, Connection duckDb, double scaleFactor, Path directory)
      throws IOException, SQLException {
    try (Statement tested = lepanto.createStatement();
        Statement reference = duckDb.createStatement()) {
      for (TpchTable<?> table : TpchTable.getTables()) {
        String name = table.getTableName();
        Path file = directory.resolve(name + ".csv");
        writeRows(table, scaleFactor, file);
        String columns =
            table.getColumns().stream()
                .map(TpchData::defineColumn)
                .collect(Collectors.joining(", "));
        String key =
            COMPOSITE_KEYS.getOrDefault(name, table.getColumns().getFirst().getColumnName());
        tested.execute(
            "CREATE TABLE %s (%s, PRIMARY KEY (%s)) %s"
                .formatted(
                    name,
                    columns,
                    key,
                    REPLICATED_TABLES.contains(name) ? "DISTRIBUTED REPLICATED" : ""));
        try (Reader reader = Files.newBufferedReader(file)) {
          lepanto
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + name + " FROM STDIN (FORMAT csv, DELIMITER '|')", reader);
        }
        reference.execute("CREATE TABLE %s (%s)".formatted(name, columns));
        reference.execute("COPY %s FROM '%s' (DELIMITER '|', HEADER false)".formatted(name, file));
      }
    }
  }

  /** Runs the statements that precede a query, such as CREATE VIEW, and returns the query. */
  static String prepareQuery(Connection connection, int queryNumber)
      throws IOException, SQLException {
    List<String> statements;
    try (InputStream input =
        TpchTable.class.getResourceAsStream("queries/q" + queryNumber + ".sql")) {
      String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      statements = List.of(text.replaceAll("--.*", "").strip().split(";"));
    }
    try (Statement statement = connection.createStatement()) {
      for (String definition : statements.subList(0, statements.size() - 1)) {
        statement.execute(definition);
      }
    }
    return statements.getLast();
  }

  private static void writeRows(TpchTable<?> table, double scaleFactor, Path file)
      throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      for (TpchEntity row : table.createGenerator(scaleFactor, 1, 1)) {
        // A line ends with a delimiter.
        String line = row.toLine();
        writer.append(line, 0, line.length() - 1).append('\n');
      }
    }
  }

  private static String defineColumn(TpchColumn<?> column) {
    String type =
        switch (column.getType().getBase()) {
          case IDENTIFIER -> "bigint";
          case INTEGER -> "integer";
          case DATE -> "date";
          case DOUBLE -> "numeric(15, 2)";
          case VARCHAR -> "varchar(" + column.getType().getPrecision().orElseThrow() + ")";
        };
    return column.getColumnName() + " " + type + " NOT NULL";
  }
}
