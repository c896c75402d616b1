package io.lepanto.workload.tpch;

import io.lepanto.workload.data.RowWriter;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ParallelSessions;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Creates and fills the TPC-H tables. The rows come from the io.trino.tpch generator. */
public record TpchData(double scaleFactor) {
  private static final Map<String, String> COMPOSITE_KEYS =
      Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");

  /** These have a fixed size, and their generators cannot be divided into parts. */
  private static final List<String> REPLICATED_TABLES = List.of("nation", "region");

  /** The transactions that load a table at scale factor 1; one for a table that is not listed. */
  private static final Map<String, Integer> PART_COUNTS = Map.of("lineitem", 6, "orders", 2);

  /** Creates the tables, which must not exist, and loads them through parallel sessions. */
  public void loadTables(Database database, QuerySuite suite)
      throws SQLException, InterruptedException {
    List<TablePart> parts = new ArrayList<>();
    List<String> definitions = new ArrayList<>();
    for (TpchTable<?> table : TpchTable.getTables()) {
      definitions.add(defineTable(table, database.getDialect()));
      String name = table.getTableName();
      int partCount =
          REPLICATED_TABLES.contains(name)
              ? 1
              : (int) Math.ceil(scaleFactor * PART_COUNTS.getOrDefault(name, 1));
      for (int partNumber = 1; partNumber <= partCount; partNumber++) {
        parts.add(new TablePart(table, partNumber, partCount));
      }
    }
    definitions.addAll(TpchQueries.listViewDefinitions());
    executeStatements(database, definitions);
    // Repeating a part that has committed fails on its primary key, so no row is loaded twice.
    ParallelSessions.processItems(
        database,
        Math.min(8, Runtime.getRuntime().availableProcessors()),
        parts,
        (session, part) ->
            session.runTask(
                connection -> {
                  database.appendRows(
                      connection,
                      part.table().getTableName(),
                      writer -> writeRows(part.table(), part, writer));
                  return true;
                }));
    executeStatements(database, suite.listDefinitions());
  }

  private static void executeStatements(Database database, List<String> statements)
      throws SQLException, InterruptedException {
    try (Database.Session session = database.openSession(0)) {
      session.runTask(
          connection -> {
            Database.executeStatements(connection, statements);
            return true;
          });
    }
  }

  private <E extends TpchEntity> void writeRows(
      TpchTable<E> table, TablePart part, RowWriter writer) {
    for (E row : table.createGenerator(scaleFactor, part.number(), part.count())) {
      writer.beginRow();
      for (TpchColumn<E> column : table.getColumns()) {
        switch (column.getType().getBase()) {
          case IDENTIFIER -> writer.writeBigint(column.getIdentifier(row));
          case INTEGER -> writer.writeInteger(column.getInteger(row));
          case DATE -> writer.writeDate(LocalDate.ofEpochDay(column.getDate(row)));
          case DOUBLE -> writer.writeHundredths(Math.round(column.getDouble(row) * 100));
          case VARCHAR -> writer.writeText(column.getString(row));
        }
      }
      writer.endRow();
    }
  }

  /** DuckDB gets no primary key, because it would build an index that no query uses. */
  private static String defineTable(TpchTable<?> table, Dialect dialect) {
    String name = table.getTableName();
    String columns =
        table.getColumns().stream().map(TpchData::defineColumn).collect(Collectors.joining(", "));
    if (dialect == Dialect.DUCKDB) {
      return "CREATE TABLE %s (%s)".formatted(name, columns);
    }
    boolean isReplicated = dialect == Dialect.LEPANTO && REPLICATED_TABLES.contains(name);
    return "CREATE TABLE %s (%s, PRIMARY KEY (%s))%s"
        .formatted(
            name,
            columns,
            COMPOSITE_KEYS.getOrDefault(name, table.getColumns().getFirst().getColumnName()),
            isReplicated ? " DISTRIBUTED REPLICATED" : "");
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

  /** Part {@code number} of {@code count}, counted from 1. */
  private record TablePart(TpchTable<?> table, int number, int count) {}
}
