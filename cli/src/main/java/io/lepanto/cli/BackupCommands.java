package io.lepanto.cli;

import io.lepanto.cli.backup.Backup;
import io.lepanto.cli.backup.Restore;
import io.lepanto.cli.option.ConnectionOptions;
import io.lepanto.client.ClusterEndpoints;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lepanto backup}, {@code verify-backup} and {@code restore}; see docs/backup.md. */
final class BackupCommands {
  private static final int MAX_JOB_COUNT = 16;

  private BackupCommands() {}

  /** The arguments of a command that moves rows between a cluster and a backup. */
  abstract static class TransferCommand implements Callable<Integer> {
    @Parameters(
        paramLabel = "BACKUP_DIR",
        description = "A directory that every node and this command see at the same path.")
    Path directory = Path.of("");

    @Option(
        names = "--jobs",
        paramLabel = "J",
        description = "Files that each node processes at a time. Default: ${DEFAULT-VALUE}.")
    int jobCount = 1;

    @Mixin ConnectionOptions target = new ConnectionOptions();

    @SuppressWarnings("NullAway.Init") // picocli injects it.
    @Spec
    CommandSpec command;

    abstract void transferRows(ClusterEndpoints endpoints, PrintWriter output)
        throws IOException, SQLException, InterruptedException;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
      if (jobCount < 1 || jobCount > MAX_JOB_COUNT) {
        throw new IllegalArgumentException(
            "--jobs must be between 1 and %d, but is %d".formatted(MAX_JOB_COUNT, jobCount));
      }
      transferRows(target.getEndpoints(), command.commandLine().getOut());
      return ExitCode.OK;
    }
  }

  @Command(name = "backup", description = "Back up one snapshot of a running cluster.")
  static final class BackupCommand extends TransferCommand {
    @Override
    void transferRows(ClusterEndpoints endpoints, PrintWriter output)
        throws IOException, SQLException, InterruptedException {
      Backup.createBackup(endpoints, directory, jobCount, output);
    }
  }

  @Command(name = "restore", description = "Restore a backup into an empty cluster of any size.")
  static final class RestoreCommand extends TransferCommand {
    @Override
    void transferRows(ClusterEndpoints endpoints, PrintWriter output)
        throws IOException, SQLException, InterruptedException {
      Restore.restoreBackup(endpoints, directory, jobCount, output);
    }
  }

  @Command(name = "verify-backup", description = "Check every file of a backup, without a cluster.")
  static final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP_DIR")
    Path directory = Path.of("");

    @SuppressWarnings("NullAway.Init") // picocli injects it.
    @Spec
    CommandSpec command;

    @Override
    public Integer call() throws IOException {
      Backup.verifyBackup(directory, command.commandLine().getOut());
      return ExitCode.OK;
    }
  }
}
