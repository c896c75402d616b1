package io.lepanto.cli;

import io.lepanto.cli.backup.BackupException;
import io.lepanto.cli.bench.BenchCommand;
import io.lepanto.cli.bench.CheckCommand;
import io.lepanto.cli.bench.DemoCommand;
import io.lepanto.cli.cluster.ClusterException;
import io.lepanto.cli.spreadsheet.ImportException;
import io.lepanto.server.BuildVersion;
import io.lepanto.server.ConfigurationException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code lepanto} command. It exits with 0 on success, 1 on failure and 2 on bad usage. */
@Command(
    name = "lepanto",
    description = "A shared-nothing parallel SQL database.",
    versionProvider = LepantoCommand.VersionProvider.class,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      SqlCommand.class,
      ImportCommand.class,
      BackupCommands.BackupCommand.class,
      BackupCommands.VerifyCommand.class,
      BackupCommands.RestoreCommand.class,
      BenchCommand.class,
      CheckCommand.class
    })
public final class LepantoCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean isVersionRequested;

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {BuildVersion.CURRENT.toString()};
    }
  }

  private LepantoCommand() {}

  public static void main(String[] arguments) {
    // Reflecting on every command would delay each start of a node by up to a second.
    boolean isLauncher =
        arguments.length > 1
            && arguments[0].equals("node")
            && arguments[arguments.length - 1].equals("--print-command");
    System.exit(
        isLauncher
            ? configureCommand(new NodeCommand())
                .execute(Arrays.copyOfRange(arguments, 1, arguments.length))
            : createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return configureCommand(new LepantoCommand());
  }

  private static CommandLine configureCommand(Object command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setExecutionExceptionHandler(LepantoCommand::reportFailure);
  }

  static String describeError(SQLException error) {
    return "%s (SQLSTATE %s)".formatted(error.getMessage(), error.getSQLState());
  }

  /** Prints an expected failure as one message. Anything else is a defect and keeps its trace. */
  private static int reportFailure(Exception error, CommandLine command, ParseResult arguments)
      throws Exception {
    boolean isUsageError =
        error instanceof ConfigurationException || error instanceof IllegalArgumentException;
    String message =
        switch (error) {
          case ClusterException _,
              ImportException _,
              BackupException _,
              ConfigurationException _,
              IllegalArgumentException _ ->
              error.getMessage();
          case SQLException sqlError -> describeError(sqlError);
          case IOException _ -> error.getClass().getSimpleName() + ": " + error.getMessage();
          default -> throw error;
        };
    command.getErr().println("lepanto: " + message);
    return isUsageError ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
