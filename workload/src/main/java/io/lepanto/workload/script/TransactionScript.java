package io.lepanto.workload.script;

import io.lepanto.workload.data.SeededRandom;
import io.lepanto.workload.data.ZipfSampler;
import io.lepanto.workload.sql.SqlTemplate;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One kind of transaction in {@code sales.sql}. Each of its statements takes a round trip. */
record TransactionScript(String name, int weight, List<Sample> samples, List<Step> steps) {
  /** The rows from which a transaction draws one, as variables. */
  record Sample(List<Map<String, Object>> rows, ZipfSampler ranks) {}

  @FunctionalInterface
  interface Step {
    /** Returns false if the application rejects the transaction. */
    boolean runStep(Connection connection, Map<String, Object> variables) throws SQLException;
  }

  /** Parses {@code commands}, and runs the queries of their samples on {@code connection}. */
  static List<TransactionScript> loadScripts(List<String> commands, Connection connection)
      throws SQLException {
    if (commands.isEmpty() || !commands.getFirst().startsWith("\\transaction ")) {
      throw new IllegalArgumentException("sales.sql must start with \\transaction NAME WEIGHT");
    }
    List<TransactionScript> scripts = new ArrayList<>();
    for (String command : commands) {
      String[] words = command.split(" ", 3);
      switch (words[0]) {
        case "\\transaction" ->
            scripts.add(
                new TransactionScript(
                    words[1], Integer.parseInt(words[2]), new ArrayList<>(), new ArrayList<>()));
        case "\\sample" ->
            scripts
                .getLast()
                .samples
                .add(loadSample(connection, words[2], Double.parseDouble(words[1])));
        case "\\require" ->
            scripts
                .getLast()
                .steps
                .add((_, variables) -> Objects.equals(variables.get(words[1]), true));
        default -> scripts.getLast().steps.add(createStep(SqlTemplate.parseStatement(command)));
      }
    }
    return scripts;
  }

  Map<String, Object> sampleVariables(SeededRandom random) {
    Map<String, Object> variables = new HashMap<>();
    for (Sample sample : samples) {
      variables.putAll(sample.rows.get(sample.ranks.sampleRank(random)));
    }
    return variables;
  }

  /**
   * Adds the first row of each answer to {@code variables}. It stores each step's time in {@code
   * stepNanos}, and returns false after a rejection.
   */
  boolean runSteps(Connection connection, Map<String, Object> variables, List<Long> stepNanos)
      throws SQLException {
    for (Step step : steps) {
      long startNanos = System.nanoTime();
      if (!step.runStep(connection, variables)) {
        return false;
      }
      stepNanos.add(System.nanoTime() - startNanos);
    }
    return true;
  }

  private static Step createStep(SqlTemplate template) {
    return (connection, variables) -> {
      // pgjdbc keeps the server's prepared statement for each text.
      try (PreparedStatement statement = connection.prepareStatement(template.text())) {
        template.bindValues(statement, variables);
        if (statement.execute()) {
          readRows(statement.getResultSet()).stream().findFirst().ifPresent(variables::putAll);
        }
      }
      return true;
    };
  }

  private static Sample loadSample(Connection connection, String query, double exponent)
      throws SQLException {
    List<Map<String, Object>> rows =
        new SqlTemplate(query, List.of())
            .executeQuery(connection, Map.of(), TransactionScript::readRows);
    if (rows.isEmpty()) {
      throw new IllegalArgumentException("a sample has no rows: query=" + query);
    }
    return new Sample(rows, new ZipfSampler(rows.size(), exponent));
  }

  /** Returns each row's values other than NULL, by column name. */
  private static List<Map<String, Object>> readRows(ResultSet result) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    List<Map<String, Object>> rows = new ArrayList<>();
    while (result.next()) {
      Map<String, Object> row = HashMap.newHashMap(columns.getColumnCount());
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        Object value = result.getObject(column);
        if (value != null) {
          row.put(
              columns.getColumnLabel(column),
              value instanceof Array array ? array.getArray() : value);
        }
      }
      rows.add(row);
    }
    return rows;
  }
}
