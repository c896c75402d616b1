package io.lepanto.integration.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.LepantoCommand;
import io.lepanto.cli.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The exit code and the combined output of one {@code lepanto} command. */
record CommandResult(int exitCode, String output) {
  static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        LepantoCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString());
  }

  static CommandResult runCommand(LocalCluster cluster, String command, Path backupDirectory) {
    return runCommand(
        command, "--dir", cluster.getPasswordFile().resolveSibling("."), backupDirectory);
  }

  void assertSuccess() {
    assertThat(exitCode).as(output).isZero();
  }

  void assertFailure(String... expectedTexts) {
    assertThat(exitCode).as(output).isOne();
    assertThat(output).contains(expectedTexts);
  }
}
