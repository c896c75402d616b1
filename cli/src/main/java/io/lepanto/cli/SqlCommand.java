package io.lepanto.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lepanto.cli.option.ConnectionOptions;
import io.lepanto.workload.load.Progress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lepanto sql}. A script stops at its first error, and a terminal session continues. */
@Command(name = "sql", description = "Run SQL statements and print their results.")
final class SqlCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "STATEMENTS",
      description = "Separated by semicolons. Default: --file, then standard input.")
  @Nullable String statements;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read the statements from a UTF-8 file.")
  @Nullable Path file;

  @Option(names = "--format", paramLabel = "NAME", description = "table (default) or csv.")
  ScriptExecutor.Format format = ScriptExecutor.Format.TABLE;

  @Mixin ConnectionOptions target = new ConnectionOptions();

  @SuppressWarnings("NullAway.Init") // picocli injects it.
  @Spec
  CommandSpec command;

  @Override
  public Integer call() throws IOException, SQLException {
    if (statements != null && file != null) {
      throw new IllegalArgumentException("give at most one of STATEMENTS and --file");
    }
    try (Connection connection = target.openConnection()) {
      PrintWriter output = command.commandLine().getOut();
      ScriptExecutor executor =
          new ScriptExecutor(connection, format, output, command.commandLine().getErr());
      if (statements != null || file != null) {
        executor.executeScript(file == null ? requireNonNull(statements) : Files.readString(file));
      } else if (Progress.isTerminal()) {
        readInteractively(executor, connection);
      } else {
        executor.executeScript(createInputReader().readAllAsString());
      }
      executor.warnOfOpenTransaction();
    }
    return ExitCode.OK;
  }

  private static Reader createInputReader() {
    return new InputStreamReader(System.in, UTF_8.newDecoder());
  }

  /** Runs the lines typed so far whenever one ends with a semicolon. */
  private void readInteractively(ScriptExecutor executor, Connection connection)
      throws IOException, SQLException {
    BufferedReader input = new BufferedReader(createInputReader());
    StringBuilder script = new StringBuilder();
    while (!connection.isClosed()) {
      command.commandLine().getOut().append(script.isEmpty() ? "lepanto=> " : "lepanto-> ").flush();
      String line = input.readLine();
      if (line == null || line.strip().equals("\\q")) {
        return;
      }
      script.append(line).append('\n');
      if (line.strip().endsWith(";")) {
        try {
          executor.executeScript(script.toString());
        } catch (SQLException failure) {
          command.commandLine().getErr().println(LepantoCommand.describeError(failure));
        }
        script.setLength(0);
      }
    }
  }
}
