package io.lepanto.common.codec;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The envelope of a small piece of durable state: CRC32C, length, magic, version, body. */
public record ChecksummedRecord(int magic, DiskFormat format) {
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;

  public byte[] encode(Consumer<BinaryWriter> bodyWriter) {
    BinaryWriter writer = new BinaryWriter();
    writer.reserveBytes(PREFIX_BYTES);
    writer.writeInt(magic);
    writer.writeInt(format.getActiveVersion());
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
    format.checkVersion(reader.readInt());
    return reader;
  }

  /** Returns the version of the valid record at the start of {@code bytes}. */
  public static int readVersion(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    reader.skipBytes(PREFIX_BYTES + Integer.BYTES);
    return reader.readInt();
  }
}
