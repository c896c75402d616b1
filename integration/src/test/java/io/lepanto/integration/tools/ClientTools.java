package io.lepanto.integration.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.integration.client.ClientProcess;
import io.lepanto.integration.client.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Runs the programs that bin/test installs from conda-forge: Python and PostgreSQL 18's clients.
 */
final class ClientTools {
  private static final Path DIRECTORY =
      Path.of("../.toolchain/client-tools/bin").toAbsolutePath().normalize();

  private ClientTools() {}

  /** Expects success, and returns the output. */
  static String runTool(Endpoint server, String name, String... arguments)
      throws IOException, InterruptedException {
    Path program = DIRECTORY.resolve(name);
    assertThat(program).as("bin/test installs this program").isExecutable();
    return ClientProcess.runCommand(
        server,
        Stream.concat(Stream.of(program.toString()), Stream.of(arguments)).toArray(String[]::new));
  }

  static String runPsql(Endpoint server, String option) throws IOException, InterruptedException {
    return runTool(server, "psql", "-XAq", "-vON_ERROR_STOP=1", option);
  }
}
