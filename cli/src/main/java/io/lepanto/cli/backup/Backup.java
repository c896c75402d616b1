package io.lepanto.cli.backup;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.SnapshotReader;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.FileModes;
import io.lepanto.common.table.Partitioning;
import io.lepanto.session.backup.BackupProcedure;
import io.lepanto.session.backup.DataFileReader;
import io.lepanto.session.backup.DataFileSummary;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backs up one snapshot of a cluster. Every node writes the rows of its fragment to the backup
 * directory, which it must see at the same path as this process; only the manifest is written here.
 * When a node fails, the other copy of its fragment continues on the same snapshot.
 */
public final class Backup {
  /** A larger part of a table has one file for each slice, so that a retry repeats little. */
  private static final long MAX_UNSPLIT_ROW_COUNT = 500_000;

  private static final int MAX_FILE_STEM_LENGTH = 40;

  private final NodeDirectory nodes;
  private final Path directory;
  private final Queue<Manifest.DataFile> files = new ConcurrentLinkedQueue<>();
  private final FileJobs jobs = new FileJobs();
  private volatile @Nullable String snapshotId;

  private Backup(NodeDirectory nodes, Path directory) {
    this.nodes = nodes;
    this.directory = directory.toAbsolutePath().normalize();
  }

  /** Writes a backup to {@code directory}, which must be new or empty. */
  public static void createBackup(
      ClusterEndpoints endpoints, Path directory, int jobCount, PrintWriter output)
      throws SQLException, IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Manifest manifest =
        new Backup(new NodeDirectory(endpoints), directory).writeBackup(jobCount, output);
    output.printf(
        Locale.ROOT,
        "Backed up the snapshot of %s: %s, in %.1f s%n",
        manifest.snapshotTime(),
        manifest.formatSize(),
        (System.nanoTime() - startNanos) / 1e9);
  }

  /** Reads every file of a backup in this process, and names each one that is damaged. */
  public static void verifyBackup(Path directory, PrintWriter output) throws IOException {
    Manifest manifest = Manifest.readManifest(directory);
    checkFiles(manifest, directory, (file, summary) -> DataFileReader.verifyFile(file, summary));
    output.printf(
        "The backup of %s is intact: %s%n", manifest.snapshotTime(), manifest.formatSize());
  }

  /** Applies {@code check} to all data files, and fails with the messages of all that fail it. */
  static void checkFiles(
      Manifest manifest, Path directory, BiConsumer<Path, DataFileSummary> check) {
    String errors =
        manifest.files().parallelStream()
            .<String>mapMulti(
                (file, messages) -> {
                  try {
                    check.accept(directory.resolve(file.name()), file.summary());
                  } catch (DatabaseException error) {
                    messages.accept(error.getMessage());
                  }
                })
            .collect(Collectors.joining("\n"));
    if (!errors.isEmpty()) {
      throw new BackupException(errors);
    }
  }

  private Manifest writeBackup(int jobCount, PrintWriter output)
      throws SQLException, IOException, InterruptedException {
    createDirectory();
    // This session keeps the snapshot pinned, and so does the session of every job.
    try (FailoverSession session = openSession(nodes.getFirstNodeId())) {
      String snapshotTime = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
      List<List<String>> definitions =
          session.runTask(c -> Statements.callProcedure(c, BackupProcedure.LIST_DEFINITIONS));
      List<List<String>> tables =
          session.runTask(c -> Statements.callProcedure(c, BackupProcedure.LIST_TABLES));
      for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
        addTasks(tableIndex, tables.get(tableIndex));
      }
      jobs.runTasks(jobCount, this::openSession, output);
      Manifest manifest =
          new Manifest(
              Manifest.FORMAT_VERSION,
              UUID.randomUUID().toString(),
              snapshotTime,
              nodes.getNodeCount(),
              selectStatements(definitions, "pre-data"),
              selectStatements(definitions, "post-data"),
              files.stream().sorted(Comparator.comparing(Manifest.DataFile::name)).toList());
      manifest.writeManifest(directory);
      return manifest;
    }
  }

  private void createDirectory() throws IOException {
    FileModes.createDirectory(directory);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new BackupException("backup directory %s is not empty".formatted(directory));
      }
    }
    // A directory that others may write is shared with nodes that run as another user.
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(directory);
    if (!permissions.contains(PosixFilePermission.GROUP_WRITE)
        && !permissions.contains(PosixFilePermission.OTHERS_WRITE)) {
      FileModes.restrictPath(directory);
    }
  }

  private FailoverSession openSession(int nodeId) {
    return new FailoverSession(nodes, nodeId, this::beginSnapshot);
  }

  private String beginSnapshot(Connection connection) throws SQLException {
    String identifier = SnapshotReader.beginSnapshot(connection, snapshotId);
    Statements.runSql(connection, "SET idle_in_transaction_session_timeout = 0");
    Statements.runSql(connection, "SET client_wait_timeout = 0");
    // An abandoned attempt must not replace the snapshot, and a later one must not ignore it.
    synchronized (this) {
      snapshotId = Objects.requireNonNullElse(snapshotId, identifier);
      if (!identifier.equals(snapshotId)) {
        throw new SQLException("an earlier attempt has chosen another snapshot", "40001");
      }
    }
    return identifier;
  }

  private void addTasks(int tableIndex, List<String> description) {
    String table = description.getFirst();
    boolean isReplicated = Boolean.parseBoolean(description.get(1));
    boolean isSplit = !isReplicated && Long.parseLong(description.get(2)) > MAX_UNSPLIT_ROW_COUNT;
    String safeName = table.replaceAll("\\W", "_");
    String stem = safeName.substring(0, Math.min(safeName.length(), MAX_FILE_STEM_LENGTH));
    for (int fragment = 0; fragment < (isReplicated ? 1 : nodes.getNodeCount()); fragment++) {
      for (int slice = 0; slice < (isSplit ? Partitioning.SLICE_COUNT : 1); slice++) {
        int fragmentId = fragment;
        int sliceMask = isSplit ? 1 << slice : Partitioning.ALL_SLICES;
        String prefix =
            String.format(Locale.ROOT, "%d-%s.f%04d.s%02d", tableIndex, stem, fragmentId, slice);
        jobs.addTask(
            fragmentId, session -> exportFile(session, table, fragmentId, sliceMask, prefix));
      }
    }
  }

  /** Each attempt has a file of its own, since a paused node may continue to write an old one. */
  private void exportFile(
      FailoverSession session, String table, int fragmentId, int sliceMask, String prefix)
      throws SQLException, IOException, InterruptedException {
    AtomicInteger attemptCount = new AtomicInteger();
    Manifest.DataFile file =
        session.runTask(
            connection -> {
              String name = formatFileName(prefix, attemptCount.incrementAndGet());
              List<String> row =
                  Statements.callProcedure(
                          connection,
                          BackupProcedure.EXPORT_ROWS,
                          table,
                          fragmentId,
                          sliceMask,
                          directory.resolve(name))
                      .getFirst();
              DataFileSummary summary =
                  new DataFileSummary(
                      Long.parseLong(row.get(0)), Long.parseLong(row.get(1)), row.get(2));
              return new Manifest.DataFile(name, table, fragmentId, summary);
            });
    for (int attempt = 1; attempt <= attemptCount.get(); attempt++) {
      if (!formatFileName(prefix, attempt).equals(file.name())) {
        Files.deleteIfExists(directory.resolve(formatFileName(prefix, attempt)));
      }
    }
    try {
      DataFileReader.checkSize(directory.resolve(file.name()), file.summary());
    } catch (DatabaseException error) {
      throw new BackupException(
          error.getMessage() + "; every node and this command must share the backup directory");
    }
    files.add(file);
  }

  private static String formatFileName(String prefix, int attempt) {
    return prefix + ".a" + attempt + ".copy";
  }

  private static List<String> selectStatements(List<List<String>> definitions, String section) {
    return definitions.stream()
        .filter(row -> row.getFirst().equals(section))
        .map(List::getLast)
        .toList();
  }
}
