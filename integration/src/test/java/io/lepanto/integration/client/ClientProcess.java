package io.lepanto.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A client program whose environment points at a server, by default node 0 of a cluster. */
public final class ClientProcess implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 300;

  private final Process process;
  private final Path outputFile;

  ClientProcess(LocalCluster cluster, List<String> command) throws IOException {
    this(Endpoint.createForNode(cluster, 0), command);
  }

  private ClientProcess(Endpoint server, List<String> command) throws IOException {
    outputFile = Files.createTempFile("lepanto-client", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                Integer.toString(server.port()),
                "PGDATABASE",
                server.user(),
                "PGUSER",
                server.user(),
                "PGPASSWORD",
                server.password(),
                "LC_ALL",
                "C"));
    process = builder.start();
    process.getOutputStream().close();
  }

  /** Runs {@code command}, expects it to succeed, and returns its output. */
  public static String runCommand(LocalCluster cluster, String... command)
      throws IOException, InterruptedException {
    return runCommand(Endpoint.createForNode(cluster, 0), command);
  }

  public static String runCommand(Endpoint server, String... command)
      throws IOException, InterruptedException {
    try (ClientProcess client = new ClientProcess(server, List.of(command))) {
      String output = client.awaitOutput();
      assertThat(client.process.exitValue()).as(output).isZero();
      return output;
    }
  }

  /** Sends SIGINT, as Ctrl-C does. */
  void interrupt() throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -INT " + process.pid()).start().waitFor();
  }

  String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  boolean awaitExit(long timeoutMillis) throws InterruptedException {
    return process.waitFor(timeoutMillis, TimeUnit.MILLISECONDS);
  }

  String awaitOutput() throws IOException, InterruptedException {
    assertThat(awaitExit(TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS))).as(readOutput()).isTrue();
    return readOutput();
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly();
    Files.delete(outputFile);
  }
}
