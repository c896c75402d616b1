package io.lepanto.cli.backup;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.lepanto.common.io.FileModes;
import io.lepanto.session.backup.DataFileSummary;
import io.lepanto.sql.parser.LegacyDefinitions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * The description of a backup, in {@code manifest.json}. Its checksum, in {@code manifest.sha256},
 * is written last and atomically, so a directory without that file is an incomplete backup.
 *
 * @param snapshotTime when the snapshot was taken, by the clock of the backup command
 * @param preDataStatements run before any row is loaded
 * @param postDataStatements run in the transaction that ends a restore
 */
record Manifest(
    int formatVersion,
    String backupId,
    String snapshotTime,
    int fragmentCount,
    List<String> preDataStatements,
    List<String> postDataStatements,
    List<DataFile> files) {
  static final int FORMAT_VERSION = 2;

  /** The same layout, with statements that {@link LegacyDefinitions} must correct. */
  private static final int LEGACY_FORMAT_VERSION = 1;

  private static final String FILE_NAME = "manifest.json";
  private static final String CHECKSUM_FILE_NAME = "manifest.sha256";
  private static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .disableHtmlEscaping()
          .setPrettyPrinting()
          .create();

  /** Rows of one table and fragment, in the file {@code name} of the backup directory. */
  record DataFile(String name, String table, int fragment, DataFileSummary summary) {}

  /** Reads the manifest of a complete backup. */
  static Manifest readManifest(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    Path checksumFile = directory.resolve(CHECKSUM_FILE_NAME);
    for (Path required : List.of(file, checksumFile)) {
      if (!Files.exists(required)) {
        throw new BackupException(
            "%s holds no complete backup: %s is missing".formatted(directory, required));
      }
    }
    byte[] content = Files.readAllBytes(file);
    if (!Arrays.equals(formatChecksumLine(content), Files.readAllBytes(checksumFile))) {
      throw new BackupException(
          "backup file %s is damaged: it does not match %s".formatted(file, checksumFile));
    }
    JsonObject json =
        JsonParser.parseString(new String(content, StandardCharsets.UTF_8)).getAsJsonObject();
    String formatVersion = String.valueOf(json.get("format_version"));
    if (formatVersion.equals(Integer.toString(LEGACY_FORMAT_VERSION))) {
      return GSON.fromJson(json, Manifest.class).upgradeFormat();
    } else if (!formatVersion.equals(Integer.toString(FORMAT_VERSION))) {
      throw new BackupException(
          "backup file %s has an unsupported format: format_version=%s, expected %d"
              .formatted(file, formatVersion, FORMAT_VERSION));
    }
    return GSON.fromJson(json, Manifest.class);
  }

  /** Marks the backup as complete, once the content of every data file is durable. */
  void writeManifest(Path directory) throws IOException {
    byte[] content = (GSON.toJson(this) + "\n").getBytes(StandardCharsets.UTF_8);
    Path temporaryFile = directory.resolve(CHECKSUM_FILE_NAME + ".tmp");
    writeFile(directory.resolve(FILE_NAME), content);
    writeFile(temporaryFile, formatChecksumLine(content));
    syncPath(directory);
    Files.move(
        temporaryFile, directory.resolve(CHECKSUM_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    syncPath(directory);
    syncPath(directory.resolve(".."));
  }

  long countBytes() {
    return files.stream().mapToLong(file -> file.summary().byteCount()).sum();
  }

  String formatSize() {
    return String.format(
        Locale.ROOT,
        "%,d rows, %,.1f MB in %,d files",
        files.stream().mapToLong(file -> file.summary().rowCount()).sum(),
        countBytes() / 1e6,
        files.size());
  }

  private Manifest upgradeFormat() {
    return new Manifest(
        FORMAT_VERSION,
        backupId,
        snapshotTime,
        fragmentCount,
        LegacyDefinitions.correctStatements(preDataStatements),
        LegacyDefinitions.correctStatements(postDataStatements),
        files);
  }

  /** Returns the line that {@code sha256sum} prints for the manifest. */
  private static byte[] formatChecksumLine(byte[] content) {
    try {
      String digest =
          HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
      return (digest + "  " + FILE_NAME + "\n").getBytes(StandardCharsets.UTF_8);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private static void writeFile(Path file, byte[] content) throws IOException {
    syncPath(Files.write(Files.createFile(file, FileModes.PRIVATE_FILE), content));
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
