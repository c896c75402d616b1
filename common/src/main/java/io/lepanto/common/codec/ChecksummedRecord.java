package io.lepanto.common.codec;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of a small piece of durable state: CRC32C, length, magic, version, body.
 *
 * @param version the version that is written. All earlier ones are read too.
 */
public record ChecksummedRecord(int magic, int version) {
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  public byte[] encode(Consumer<BinaryWriter> bodyWriter) {
    BinaryWriter writer = new BinaryWriter();
    writer.reserveBytes(PREFIX_BYTES);
    writer.writeInt(magic);
    writer.writeInt(version);
    bodyWriter.accept(writer);
    int length = writer.getSize() - PREFIX_BYTES;
    writer.overwriteInt(0, Checksums.computeChecksum(writer.getBuffer(), PREFIX_BYTES, length));
    writer.overwriteInt(Integer.BYTES, length);
    return writer.toByteArray();
  }

  /** Returns a reader of the body, or null if {@code bytes} do not start with a valid record. */
  public @Nullable BinaryReader decode(byte[] bytes) {
    if (bytes.length < PREFIX_BYTES) {
      return null;
    }
    BinaryReader reader = new BinaryReader(bytes);
    int checksum = reader.readInt();
    int length = reader.readInt();
    if (length < 2 * Integer.BYTES
        || length > reader.getRemainingBytes()
        || checksum != Checksums.computeChecksum(bytes, PREFIX_BYTES, length)
        || reader.readInt() != magic) {
      return null;
    }
    int actualVersion = reader.readInt();
    if (actualVersion < 1 || actualVersion > version) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported file format: magic=%08x, version=%d, latestVersion=%d"
              .formatted(magic, actualVersion, version));
    }
    return reader;
  }

  /** Returns the version of the valid record at the start of {@code bytes}. */
  public static int readVersion(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    reader.skipBytes(PREFIX_BYTES + Integer.BYTES);
    return reader.readInt();
  }
}
