package io.lepanto.session.backup;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.session.copy.CopySource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads a data file of a backup, and fails with XX001 unless it has the expected content. */
public final class DataFileReader implements CopySource, AutoCloseable {
  private static final int CHUNK_BYTES = 256 << 10;

  private final Path file;
  private final DataFileSummary expected;
  private final InputStream input;
  private final CRC32C checksum = new CRC32C();
  private long remainingBytes;

  DataFileReader(Path file, DataFileSummary expected) {
    this.file = file;
    this.expected = expected;
    remainingBytes = expected.byteCount();
    checkSize(file, expected);
    try {
      input = Files.newInputStream(file);
    } catch (IOException e) {
      throw createIoError("read", file, e);
    }
  }

  /** Checks that {@code file} exists and has the expected size, without reading it. */
  public static void checkSize(Path file, DataFileSummary expected) {
    long byteCount;
    try {
      byteCount = Files.size(file);
    } catch (NoSuchFileException _) {
      throw new DatabaseException(
          SqlState.DATA_CORRUPTED, "backup file %s is missing".formatted(file));
    } catch (IOException e) {
      throw createIoError("read", file, e);
    }
    if (byteCount != expected.byteCount()) {
      throw createDamageError(file, "byteCount", byteCount, expected.byteCount());
    }
  }

  /** Reads all of {@code file}, and fails unless it matches {@code expected}. */
  public static void verifyFile(Path file, DataFileSummary expected) {
    try (DataFileReader reader = new DataFileReader(file, expected)) {
      do {
        WorkMeter.runCheckpoint();
      } while (reader.readChunk() != null);
    }
  }

  /** The last chunk is returned only after the checksum has matched. */
  @Override
  public byte @Nullable [] readChunk() {
    if (remainingBytes == 0) {
      return null;
    }
    byte[] chunk = new byte[(int) Math.min(CHUNK_BYTES, remainingBytes)];
    try {
      if (input.readNBytes(chunk, 0, chunk.length) < chunk.length) {
        throw createDamageError(file, "byteCount", Files.size(file), expected.byteCount());
      }
    } catch (IOException e) {
      throw createIoError("read", file, e);
    }
    checksum.update(chunk);
    remainingBytes -= chunk.length;
    if (remainingBytes == 0 && !formatChecksum(checksum).equals(expected.checksum())) {
      throw createDamageError(file, "checksum", formatChecksum(checksum), expected.checksum());
    }
    return chunk;
  }

  /** A row that a table has held is never too long. */
  @Override
  public int getMaxRowBytes() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw createIoError("close", file, e);
    }
  }

  static String formatChecksum(CRC32C checksum) {
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  static DatabaseException createDamageError(
      Path file, String property, Object actual, Object expected) {
    return new DatabaseException(
        SqlState.DATA_CORRUPTED,
        "backup file %s is damaged: %s=%s, expected %s"
            .formatted(file, property, actual, expected));
  }

  static DatabaseException createIoError(String action, Path file, IOException cause) {
    return cause instanceof ClosedByInterruptException
        ? new DatabaseException(SqlState.QUERY_CANCELED, "canceling statement due to user request")
        : new DatabaseException(
            SqlState.IO_ERROR,
            "cannot %s backup file %s: %s".formatted(action, file, cause),
            cause);
  }
}
