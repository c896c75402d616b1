package io.lepanto.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lepanto.common.io.FileModes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Reserves a data directory for one process, and for the node of the cluster that first used it.
 *
 * <p>The locked file holds one line, {@code lepanto-identity-1 node_id=I node_count=N cluster=H
 * crc32c=C}. A torn or damaged line is rewritten, since it must not prevent unattended recovery.
 */
final class DataDirectoryLock implements AutoCloseable {
  private static final String FILE_NAME = "identity";
  private static final String CHECKSUM_PREFIX = " crc32c=";
  private static final int MAX_FILE_BYTES = 256;
  private static final Pattern OWN_NAMES =
      Pattern.compile("(identity|version|audit|acceptors|fragment-|log|spill|warm-up).*");

  private final FileChannel channel;

  private DataDirectoryLock(FileChannel channel) {
    this.channel = channel;
  }

  /**
   * Creates the directory if needed, and makes it private. {@code clusterId} distinguishes clusters
   * of equal size.
   */
  static DataDirectoryLock acquireLock(Path directory, int nodeId, int nodeCount, String clusterId)
      throws IOException {
    FileModes.restrictDirectory(FileModes.createDirectory(directory), OWN_NAMES);
    FileChannel channel = FileModes.openChannel(directory.resolve(FILE_NAME), CREATE, READ, WRITE);
    try {
      if (!tryLock(channel)) {
        throw new ConfigurationException(
            "data_directory %s is in use by another node process".formatted(directory));
      }
      checkIdentity(
          channel,
          directory,
          "lepanto-identity-1 node_id=%d node_count=%d cluster=%s"
              .formatted(nodeId, nodeCount, clusterId));
      return new DataDirectoryLock(channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static void checkIdentity(FileChannel channel, Path directory, String expectedIdentity)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_FILE_BYTES);
    channel.read(buffer, 0);
    String line = StandardCharsets.US_ASCII.decode(buffer.flip()).toString();
    String identity = line.substring(0, Math.max(0, line.indexOf(CHECKSUM_PREFIX)));
    if (identity.isEmpty() || !line.equals(formatLine(identity))) {
      channel.truncate(0).write(StandardCharsets.US_ASCII.encode(formatLine(expectedIdentity)), 0);
      channel.force(true);
    } else if (!identity.equals(expectedIdentity)) {
      throw new ConfigurationException(
          ("data_directory %s belongs to \"%s\", but node_id, rpc_addresses and secret_file"
                  + " describe \"%s\"")
              .formatted(directory, identity, expectedIdentity));
    }
  }

  private static String formatLine(String identity) {
    CRC32C checksum = new CRC32C();
    checksum.update(identity.getBytes(StandardCharsets.US_ASCII));
    return identity + CHECKSUM_PREFIX + Long.toHexString(checksum.getValue()) + "\n";
  }
}
