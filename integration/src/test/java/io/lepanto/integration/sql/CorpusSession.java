package io.lepanto.integration.sql;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes records of the public sqllogictest corpus on one connection, and renders results in the
 * corpus's format. It appends a suffix to every relation name, so that scripts can run concurrently
 * in one schema, and drops the relations when it is closed.
 */
final class CorpusSession implements AutoCloseable {
  /** Matches string constants too, so that names inside them stay as they are. */
  private static final Pattern RELATION_NAME =
      Pattern.compile("'[^']*'|\\b(?:tab|t|view|idx)[_\\d]\\w*");

  private static final Pattern CREATED_TABLE = Pattern.compile("(?i)CREATE TABLE (\\w+)");
  private static final int STATEMENT_TIMEOUT_SECONDS = 120;

  private final Statement statement;
  private final String nameSuffix;
  private final List<String> tableNames = new ArrayList<>();

  /** The lines of a result, or the SQLSTATE and message of an error. */
  record Result(List<String> lines, @Nullable String error) {}

  CorpusSession(Connection connection, String nameSuffix) throws SQLException {
    statement = connection.createStatement();
    statement.setQueryTimeout(STATEMENT_TIMEOUT_SECONDS);
    this.nameSuffix = nameSuffix;
  }

  Result runRecord(ScriptRecord record) {
    String sql =
        RELATION_NAME
            .matcher(record.sql())
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        match.group() + (match.group().startsWith("'") ? "" : nameSuffix)));
    try {
      if (statement.execute(sql) && record.getKind().equals("query")) {
        return new Result(renderResult(record), null);
      }
      CREATED_TABLE.matcher(sql).results().forEach(match -> tableNames.add(match.group(1)));
      return new Result(List.of(), null);
    } catch (SQLException e) {
      return new Result(List.of(), e.getSQLState() + " " + e.getMessage());
    }
  }

  private List<String> renderResult(ScriptRecord record) throws SQLException {
    String columnTypes = record.header().get(1);
    List<String[]> rows = new ArrayList<>();
    try (ResultSet result = statement.getResultSet()) {
      while (result.next()) {
        String[] row = new String[result.getMetaData().getColumnCount()];
        for (int index = 0; index < row.length; index++) {
          row[index] =
              renderValue(
                  result.getObject(index + 1), columnTypes.charAt(index % columnTypes.length()));
        }
        rows.add(row);
      }
    }
    if (record.header().contains("rowsort")) {
      rows.sort(Arrays::compare);
    }
    Stream<String> stream = rows.stream().flatMap(Arrays::stream);
    List<String> values =
        (record.header().contains("valuesort") ? stream.sorted() : stream).toList();
    boolean isHashed =
        record.expectedLines().size() == 1
            && record.expectedLines().getFirst().contains("values hashing to");
    return isHashed ? List.of(values.size() + " values hashing to " + hashValues(values)) : values;
  }

  private static String renderValue(@Nullable Object value, char columnType) {
    return switch (value) {
      case null -> "NULL";
      case Boolean truth -> truth ? "1" : "0";
      case Number number when columnType == 'I' -> Long.toString(number.longValue());
      case Number number when columnType == 'R' ->
          String.format(Locale.ROOT, "%.3f", number.doubleValue() + 0.0);
      case String text when text.isEmpty() -> "(empty)";
      default -> value.toString();
    };
  }

  private static String hashValues(List<String> values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      values.forEach(value -> digest.update((value + "\n").getBytes(StandardCharsets.UTF_8)));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides MD5", e);
    }
  }

  @Override
  public void close() throws SQLException {
    try (statement) {
      for (String tableName : tableNames) {
        statement.execute("DROP TABLE IF EXISTS " + tableName + " CASCADE");
      }
    }
  }
}
