package io.lepanto.storage.file;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Checksums;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.encoding.LittleEndian;
import java.util.function.Consumer;

/**
 * The envelope of every metadata structure on disk.
 *
 * <pre>
 * envelope = magic:i32 version:i32 payload crc32c:i32      the checksum covers all before it
 * </pre>
 */
public enum FileFormat {
  MANIFEST("LPMF", DiskFormat.MANIFEST),
  SEGMENT_FOOTER("LPSG", DiskFormat.SEGMENT_FOOTER),
  DELETE_VECTOR("LPDV", DiskFormat.DELETE_VECTOR),
  PARTIAL_SEGMENT("LPPS", DiskFormat.PARTIAL_SEGMENT);

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final int magic;

  private final DiskFormat format;

  FileFormat(String magicText, DiskFormat format) {
    this.format = format;
    magic = LittleEndian.getInt(ByteString.encodeUtf8(magicText).getBytes(), 0);
  }

  /** Returns the envelope of the payload that {@code payloadWriter} writes. */
  public byte[] encodeEnvelope(Consumer<BinaryWriter> payloadWriter) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeInt(magic);
    writer.writeInt(format.getActiveVersion());
    payloadWriter.accept(writer);
    writer.writeInt(Checksums.computeChecksum(writer.getBuffer(), 0, writer.getSize()));
    return writer.toByteArray();
  }

  /** Verifies an envelope that was read from {@code path}, and returns a reader of its payload. */
  public BinaryReader decodeEnvelope(byte[] envelope, String path) {
    int end = envelope.length - Integer.BYTES;
    if (end < HEADER_BYTES) {
      throw createDamageError(path, "%s is truncated: size=%d".formatted(this, envelope.length));
    }
    checkEqual(path, "magic", LittleEndian.getInt(envelope, 0), magic);
    checkEqual(
        path,
        "checksum",
        Checksums.computeChecksum(envelope, 0, end),
        LittleEndian.getInt(envelope, end));
    format.checkVersion(getVersion(envelope));
    return new BinaryReader(envelope, HEADER_BYTES, end - HEADER_BYTES);
  }

  /** Returns the version of an envelope that {@link #decodeEnvelope} accepts. */
  public static int getVersion(byte[] envelope) {
    return LittleEndian.getInt(envelope, Integer.BYTES);
  }

  /** Fails with XX001 unless the {@code property} of the file at {@code path} is as expected. */
  public static void checkEqual(String path, String property, long actual, long expected) {
    if (actual != expected) {
      throw createDamageError(path, "%s=%d, expected=%d".formatted(property, actual, expected));
    }
  }

  public static DatabaseException createDamageError(String path, String detail) {
    return new DatabaseException(
        SqlState.DATA_CORRUPTED, "file \"%s\" is damaged: %s".formatted(path, detail));
  }
}
