package io.lepanto.workload.sql;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The workload's statements, read from the SQL files beside this class. */
public final class WorkloadSql {
  private static final Pattern COMMENT = Pattern.compile(" *--.*");
  private static final Pattern NAMED_STATEMENT = Pattern.compile("-- name: (\\w+)\\R([^;]+);");
  private static final SequencedMap<String, SqlTemplate> REPORT = readStatements("report.sql");
  private static final Map<String, SqlTemplate> OTHER_STATEMENTS =
      readStatements("purchase.sql", "settlement.sql", "checks.sql");

  private WorkloadSql() {}

  /** Returns the report's queries by name, in the order in which they run. */
  public static SequencedMap<String, SqlTemplate> getReportQueries() {
    return REPORT;
  }

  /** Returns the statement that follows the comment {@code -- name: NAME} in any of the files. */
  public static SqlTemplate getStatement(String name) {
    return Objects.requireNonNull(REPORT.getOrDefault(name, OTHER_STATEMENTS.get(name)), name);
  }

  /** Returns the text of each ad hoc query over the TPC-H tables, by name. */
  public static SequencedMap<String, String> readAnalystQueries() {
    return readTexts("analyst.sql");
  }

  static List<String> getSchemaStatements() {
    return readScript("schema.sql");
  }

  static List<String> getRoleStatements() {
    return readScript("roles.sql");
  }

  private static List<String> readScript(String resourceName) {
    String text = COMMENT.matcher(readResource(resourceName)).replaceAll("");
    return Pattern.compile(";").splitAsStream(text.strip()).map(String::strip).toList();
  }

  private static SequencedMap<String, SqlTemplate> readStatements(String... resourceNames) {
    SequencedMap<String, SqlTemplate> statements = new LinkedHashMap<>();
    for (String resourceName : resourceNames) {
      readTexts(resourceName)
          .forEach((name, text) -> statements.put(name, SqlTemplate.parseStatement(text)));
    }
    return Collections.unmodifiableSequencedMap(statements);
  }

  private static SequencedMap<String, String> readTexts(String resourceName) {
    SequencedMap<String, String> texts = new LinkedHashMap<>();
    Matcher matcher = NAMED_STATEMENT.matcher(readResource(resourceName));
    while (matcher.find()) {
      texts.put(matcher.group(1), matcher.group(2));
    }
    return texts;
  }

  private static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(WorkloadSql.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
