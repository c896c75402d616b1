package io.lepanto.common.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps files from all users but their owner, whatever the process's umask. */
public final class FileModes {
  /** The mode 0600. */
  public static final FileAttribute<Set<PosixFilePermission>> PRIVATE_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private static final FileAttribute<Set<PosixFilePermission>> PRIVATE_DIRECTORY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  /** The root of a file system has this entry, and can still be dedicated to one program. */
  private static final String RECOVERY_DIRECTORY = "lost+found";

  private FileModes() {}

  /** Creates {@code directory} with the mode 0700, and missing ancestors with the default mode. */
  public static Path createDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null) {
      Files.createDirectories(parent);
    }
    return Files.createDirectories(directory, PRIVATE_DIRECTORY);
  }

  /** Opens {@code file}. If that creates it, it has the mode 0600. */
  public static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), PRIVATE_FILE);
  }

  /** Removes the permissions of the group and of others from one file or directory. */
  public static void restrictPath(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.retainAll(PRIVATE_DIRECTORY.value())) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }

  /**
   * Restricts the entries of {@code directory} that match {@code ownNames}, with their contents. It
   * restricts the directory too, unless that has other entries or another owner.
   */
  public static void restrictDirectory(Path directory, Pattern ownNames) throws IOException {
    boolean isDedicated =
        Files.getOwner(directory).getName().equals(System.getProperty("user.name"));
    for (Path entry : listEntries(directory)) {
      String name = entry.getFileName().toString();
      if (ownNames.matcher(name).matches()) {
        restrictTree(entry);
      } else {
        isDedicated &= name.equals(RECOVERY_DIRECTORY);
      }
    }
    if (isDedicated) {
      restrictPath(directory);
    }
  }

  private static void restrictTree(Path path) throws IOException {
    if (Files.isSymbolicLink(path)) {
      return;
    }
    try {
      restrictPath(path);
      for (Path entry : listEntries(path)) {
        restrictTree(entry);
      }
    } catch (NoSuchFileException _) {
      // A running node has deleted it.
    }
  }

  private static List<Path> listEntries(Path path) throws IOException {
    try (Stream<Path> entries = Files.isDirectory(path) ? Files.list(path) : Stream.empty()) {
      return entries.toList();
    }
  }
}
