package io.lepanto.client;

import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A PostgreSQL server in a temporary directory, on a free loopback port, with no password. */
public final class PostgresServer {
  private static final Path DEBIAN_ROOT = Path.of("/usr/lib/postgresql");
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final String UNPRIVILEGED_USER = "nobody";

  /**
   * Below the ephemeral ports, which an outgoing connection could take before the server binds, and
   * above those of local clusters.
   */
  private static final int FIRST_PORT = 30_000;

  private static final int PORT_COUNT = 2_700;

  private final Path directory;
  private final int port;

  private PostgresServer(Path directory, int port) {
    this.directory = directory;
    this.port = port;
  }

  /** Starts a server with the additional {@code settings}, each as {@code name=value}. */
  public static PostgresServer startServer(String... settings)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("lepanto-postgresql-");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          FileSystems.getDefault()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_USER));
    }
    runProgram(
        directory, "initdb", "-Ddata", "-Upostgres", "-Atrust", "-EUTF8", "--no-locale", "-N");
    PostgresServer server = new PostgresServer(directory, findFreePort());
    String options =
        "-p %d -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off -c jit=off"
            .formatted(server.port);
    for (String setting : settings) {
      options += " -c " + setting;
    }
    try {
      runProgram(directory, "pg_ctl", "start", "-Ddata", "-llog", "-o", options);
    } catch (IOException error) {
      throw new IOException("server log: " + Files.readString(directory.resolve("log")), error);
    }
    return server;
  }

  /** Returns a URL for this server's database that lists {@code ports} as the nodes. */
  public static String buildUrl(int... ports) {
    return IntStream.of(ports)
        .mapToObj(nodePort -> "127.0.0.1:" + nodePort)
        .collect(Collectors.joining(",", "jdbc:postgresql://", "/postgres?user=postgres"));
  }

  public int getPort() {
    return port;
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(buildUrl(port));
  }

  public void executeSql(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public long queryLong(String sql) throws SQLException {
    try (Connection connection = openConnection()) {
      return queryLong(connection, sql);
    }
  }

  public static long queryLong(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  /** Stops the server and deletes its files. */
  public void stopServer() throws IOException, InterruptedException {
    runProgram(directory, "pg_ctl", "stop", "-Ddata", "-mimmediate");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    }
  }

  /** PostgreSQL refuses to run as root, so root runs it as another user. */
  private static void runProgram(Path directory, String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("runuser", "-u", UNPRIVILEGED_USER, "--"));
    }
    command.add(findProgram(name).toString());
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("%s failed: %s".formatted(command, output));
    }
  }

  private static Path findProgram(String name) throws IOException {
    Stream<Path> pathDirectories =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator)).map(Path::of);
    Stream<Path> debianDirectories =
        IntStream.range(15, 30).mapToObj(version -> DEBIAN_ROOT.resolve(version + "/bin"));
    return Stream.concat(pathDirectories, debianDirectories)
        .map(programDirectory -> programDirectory.resolve(name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () -> new IOException(name + " is not on PATH; install PostgreSQL 15 or later"));
  }

  private static int findFreePort() throws IOException {
    int offset = ThreadLocalRandom.current().nextInt(PORT_COUNT);
    for (int index = 0; index < PORT_COUNT; index++) {
      int port = FIRST_PORT + (offset + index) % PORT_COUNT;
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (BindException _) {
        // In use; the next port is tried.
      }
    }
    throw new IOException("no free port: firstPort=%d, count=%d".formatted(FIRST_PORT, PORT_COUNT));
  }
}
