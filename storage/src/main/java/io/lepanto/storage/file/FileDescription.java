package io.lepanto.storage.file;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import java.util.HexFormat;

/**
 * The identity and expected content of an immutable file.
 *
 * @param fileId random and never 0, so that no two replicas give one name to different content
 * @param checksum the CRC32C of the whole file; unused for a log file
 * @param isLogFile whether this is a finished log segment that holds wide values. Its records carry
 *     their own checksums, and the file may continue after {@code size}.
 */
public record FileDescription(long fileId, long size, int checksum, boolean isLogFile) {
  static final String EXTENSION = ".dat";

  public static FileDescription read(BinaryReader reader) {
    return new FileDescription(
        reader.readLong(), reader.readVarLong(), reader.readInt(), reader.readBoolean());
  }

  public void write(BinaryWriter writer) {
    writer.writeLong(fileId);
    writer.writeVarLong(size);
    writer.writeInt(checksum);
    writer.writeBoolean(isLogFile);
  }

  public static String formatName(long fileId) {
    return HexFormat.of().toHexDigits(fileId) + EXTENSION;
  }
}
