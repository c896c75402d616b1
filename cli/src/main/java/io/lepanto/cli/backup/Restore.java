package io.lepanto.cli.backup;

import io.lepanto.catalog.RestoreGuard;
import io.lepanto.client.ClusterEndpoints;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.backup.BackupProcedure;
import io.lepanto.session.backup.DataFileReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Restores a backup into an empty cluster of any size, whose nodes read the data files themselves.
 *
 * <p>The first transaction creates the schema and the progress table of {@link RestoreGuard}, which
 * makes every other relation unusable. Each file is then loaded in a transaction that also records
 * it there, so a retry or a second run loads it exactly once. The last transaction drops that
 * table.
 */
public final class Restore {
  private static final String PROGRESS_TABLE = RestoreGuard.PROGRESS_TABLE_NAME;

  /** The row that names the backup, before any file has been loaded. */
  private static final String MANIFEST_ROW = "manifest";

  private final NodeDirectory nodes;
  private final Path directory;
  private final Manifest manifest;

  private Restore(NodeDirectory nodes, Path directory, Manifest manifest) {
    this.nodes = nodes;
    this.directory = directory.toAbsolutePath().normalize();
    this.manifest = manifest;
  }

  /** Restores the backup in {@code directory}, or resumes an interrupted restore of it. */
  public static void restoreBackup(
      ClusterEndpoints endpoints, Path directory, int jobCount, PrintWriter output)
      throws SQLException, IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Manifest manifest = Manifest.readManifest(directory);
    Backup.checkFiles(manifest, directory, DataFileReader::checkSize);
    new Restore(new NodeDirectory(endpoints), directory, manifest).loadBackup(jobCount, output);
    output.printf(
        Locale.ROOT,
        "Restored the snapshot of %s: %s, in %.1f s%n",
        manifest.snapshotTime(),
        manifest.formatSize(),
        (System.nanoTime() - startNanos) / 1e9);
  }

  private void loadBackup(int jobCount, PrintWriter output)
      throws SQLException, IOException, InterruptedException {
    try (FailoverSession session = openSession(nodes.getFirstNodeId())) {
      String refusal = session.runTask(this::beginRestore);
      if (!refusal.isEmpty()) {
        throw new BackupException(refusal);
      }
      Set<String> loadedNames = session.runTask(Restore::listLoadedFiles);
      FileJobs jobs = new FileJobs();
      for (Manifest.DataFile file : manifest.files()) {
        if (!loadedNames.contains(file.name())) {
          jobs.addTask(
              chooseNode(file), job -> job.runTask(connection -> loadFile(connection, file)));
        }
      }
      jobs.runTasks(jobCount, this::openSession, output);
      session.runTask(this::finishRestore);
    }
  }

  /** A fragment is a range of hashes, so this node owns some of the file's rows, or all of them. */
  private int chooseNode(Manifest.DataFile file) {
    double position =
        (file.fragment() + ThreadLocalRandom.current().nextDouble()) / manifest.fragmentCount();
    return nodes.getNodeCount() == manifest.fragmentCount()
        ? file.fragment()
        : (int) (position * nodes.getNodeCount());
  }

  private FailoverSession openSession(int nodeId) {
    return new FailoverSession(nodes, nodeId, _ -> true);
  }

  /** Returns why the cluster cannot take the backup, or an empty string. */
  private String beginRestore(Connection connection) throws SQLException {
    List<String> relationNames = listRelations(connection);
    if (relationNames.contains(PROGRESS_TABLE)) {
      String backupId =
          Statements.runSql(
                  connection,
                  "SELECT backup_id FROM %s WHERE file = '%s'"
                      .formatted(PROGRESS_TABLE, MANIFEST_ROW))
              .getFirst()
              .getFirst();
      return backupId.equals(manifest.backupId())
          ? ""
          : "the cluster holds an unfinished restore of another backup: backup_id=%s, expected %s"
              .formatted(backupId, manifest.backupId());
    } else if (!relationNames.isEmpty()) {
      return "a restore needs an empty cluster, but this one has the relation \"%s\""
          .formatted(relationNames.getFirst());
    }
    Statements.runSql(connection, "BEGIN");
    for (String statement : manifest.preDataStatements()) {
      Statements.runSql(connection, statement);
    }
    Statements.runSql(
        connection,
        "CREATE TABLE %s (file text PRIMARY KEY, backup_id text NOT NULL)"
            .formatted(PROGRESS_TABLE));
    recordFile(connection, MANIFEST_ROW);
    Statements.runSql(connection, "COMMIT");
    return "";
  }

  /** Returns false if an earlier attempt, whose outcome was unknown, has loaded the file. */
  private boolean loadFile(Connection connection, Manifest.DataFile file) throws SQLException {
    Statements.runSql(connection, "BEGIN");
    boolean isNew = recordFile(connection, file.name());
    if (isNew) {
      Statements.callProcedure(
          connection,
          BackupProcedure.IMPORT_ROWS,
          file.table(),
          directory.resolve(file.name()),
          file.summary().rowCount(),
          file.summary().byteCount(),
          file.summary().checksum());
    }
    Statements.runSql(connection, isNew ? "COMMIT" : "ROLLBACK");
    return isNew;
  }

  private boolean recordFile(Connection connection, String name) throws SQLException {
    try {
      Statements.runSql(
          connection,
          "INSERT INTO %s VALUES (%s, %s)"
              .formatted(
                  PROGRESS_TABLE,
                  Statements.quoteLiteral(name),
                  Statements.quoteLiteral(manifest.backupId())));
      return true;
    } catch (SQLException error) {
      if (SqlState.UNIQUE_VIOLATION.getCode().equals(error.getSQLState())) {
        return false;
      }
      throw error;
    }
  }

  /** Returns false if an earlier attempt, whose outcome was unknown, has finished the restore. */
  private boolean finishRestore(Connection connection) throws SQLException {
    if (!listRelations(connection).contains(PROGRESS_TABLE)) {
      return false;
    }
    Statements.runSql(connection, "BEGIN");
    Statements.runSql(connection, "DROP TABLE " + PROGRESS_TABLE);
    for (String statement : manifest.postDataStatements()) {
      Statements.runSql(connection, statement);
    }
    Statements.runSql(connection, "COMMIT");
    return true;
  }

  private static Set<String> listLoadedFiles(Connection connection) throws SQLException {
    return Statements.runSql(connection, "SELECT file FROM " + PROGRESS_TABLE).stream()
        .map(List::getFirst)
        .collect(Collectors.toSet());
  }

  private static List<String> listRelations(Connection connection) throws SQLException {
    String sql = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'";
    return Statements.runSql(connection, sql).stream().map(List::getFirst).toList();
  }
}
