package io.lepanto.integration.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Runs scripts against a server that is already running, which is how their expected results come
 * from PostgreSQL. The arguments are a mode, a JDBC URL and the scripts:
 *
 * <ul>
 *   <li>{@code verify} prints the mismatches and exits with status 1 if there are any;
 *   <li>{@code update} rewrites each record with the outcome that the server gives.
 * </ul>
 */
public final class ScriptTool {
  private ScriptTool() {}

  public static void main(String[] arguments) throws IOException, SQLException {
    if (arguments.length < 3 || !List.of("verify", "update").contains(arguments[0])) {
      System.err.println("usage: ScriptTool verify|update JDBC_URL SCRIPT...");
      System.exit(2);
    }
    int mismatchCount = 0;
    for (String script : Arrays.asList(arguments).subList(2, arguments.length)) {
      try (Connection connection = DriverManager.getConnection(arguments[1])) {
        ScriptRunner runner = new ScriptRunner(connection, ScriptRunner.Placement.DECLUSTERED);
        String engineName = findEngineName(connection);
        if (arguments[0].equals("update")) {
          updateScript(runner, Path.of(script), engineName);
        } else {
          List<String> mismatches = runner.findMismatches(Path.of(script), engineName);
          mismatches.forEach(System.out::print);
          mismatchCount += mismatches.size();
        }
      }
    }
    System.exit(mismatchCount == 0 ? 0 : 1);
  }

  private static String findEngineName(Connection connection) {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT lepanto_fragment(0)");
      return "lepanto";
    } catch (SQLException e) {
      return "postgresql";
    }
  }

  private static void updateScript(ScriptRunner runner, Path script, String engineName)
      throws IOException {
    List<String> texts = new ArrayList<>();
    for (ScriptRecord record : ScriptRecord.parseScript(Files.readAllLines(script))) {
      texts.add(
          (record.appliesTo(engineName) ? runner.runRecord(record).actual() : record).formatText());
    }
    Files.writeString(script, String.join("\n", texts));
  }
}
