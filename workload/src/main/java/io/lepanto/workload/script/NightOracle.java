package io.lepanto.workload.script;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.DuckDbDatabase;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** DuckDB with a copy of a night's final tables and of its clients' records. */
final class NightOracle implements AutoCloseable {
  private static final String DECIMAL_TYPE = "decimal(18, 4)";

  private final Connection connection = DriverManager.getConnection(DuckDbDatabase.IN_MEMORY_URL);
  private final Path csvFile = Files.createTempFile("lepanto-night", ".csv");

  NightOracle() throws IOException, SQLException {
    Database.executeStatements(connection, List.of("SET integer_division = true"));
  }

  void copyTable(Connection source, String tableName) throws IOException, SQLException {
    Map<String, String> columnTypes = new LinkedHashMap<>();
    try (Statement statement = source.createStatement();
        ResultSet result = statement.executeQuery("SELECT * FROM " + tableName + " LIMIT 0")) {
      ResultSetMetaData columns = result.getMetaData();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        String type =
            switch (columns.getColumnType(column)) {
              // pgjdbc names the type of a generated key serial or bigserial.
              case Types.INTEGER -> "integer";
              case Types.BIGINT -> "bigint";
              default -> columns.getColumnTypeName(column).replace("numeric", DECIMAL_TYPE);
            };
        columnTypes.put(columns.getColumnLabel(column), type.replaceFirst("^_(.*)", "$1[]"));
      }
    }
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(csvFile))) {
      source
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY " + tableName + " TO STDOUT (FORMAT csv, HEADER)", output);
    }
    loadCsvFile(tableName, columnTypes);
  }

  /** Creates a table with a row for each record, and a column for each variable. */
  void addRecords(String tableName, List<TransactionRecord> records)
      throws IOException, SQLException {
    List<Map<String, Object>> rows = records.stream().map(NightOracle::convertToRow).toList();
    Map<String, String> columnTypes = new LinkedHashMap<>();
    rows.forEach(row -> row.forEach((name, value) -> columnTypes.put(name, getTypeName(value))));
    try (CsvWriter writer = CsvWriter.builder().build(csvFile)) {
      writer.writeRecord(columnTypes.keySet());
      for (Map<String, Object> row : rows) {
        writer.writeRecord(
            columnTypes.keySet().stream()
                .map(name -> formatValue(row.getOrDefault(name, "")))
                .toList());
      }
    }
    loadCsvFile(tableName, columnTypes);
  }

  Connection getConnection() {
    return connection;
  }

  @Override
  public void close() throws IOException, SQLException {
    Files.delete(csvFile);
    connection.close();
  }

  private void loadCsvFile(String tableName, Map<String, String> columnTypes) throws SQLException {
    String columns =
        columnTypes.entrySet().stream()
            .map(column -> formatConversion(column.getKey(), column.getValue()))
            .collect(Collectors.joining(", "));
    Database.executeStatements(
        connection,
        List.of(
            "CREATE TABLE %s AS SELECT %s FROM read_csv('%s', header = true, all_varchar = true)"
                .formatted(tableName, columns, csvFile)));
  }

  private static String formatConversion(String columnName, String type) {
    String column = '"' + columnName + '"';
    String text = type.endsWith("[]") ? "translate(%s, '{}', '[]')".formatted(column) : column;
    return "%s::%s AS %s".formatted(text, type, column);
  }

  private static Map<String, Object> convertToRow(TransactionRecord record) {
    Map<String, Object> row = new HashMap<>(record.variables());
    row.put("start_nanos", record.startNanos());
    row.put("end_nanos", record.endNanos());
    row.put("is_committed", record.isCommitted());
    return row;
  }

  private static String formatValue(Object value) {
    return value instanceof Object[] elements ? Arrays.toString(elements) : value.toString();
  }

  private static String getTypeName(Object value) {
    return switch (value) {
      case Integer _, Long _ -> "bigint";
      case BigDecimal _ -> DECIMAL_TYPE;
      case Boolean _ -> "boolean";
      case Integer[] _ -> "integer[]";
      case UUID _ -> "uuid";
      default -> "text";
    };
  }
}
