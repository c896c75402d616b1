package io.lepanto.storage.file;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import java.util.HexFormat;

/**
 * The identity and expected content of an immutable file.
 *
 * @param fileId random and never 0, so that no two replicas give one name to different content
 * @param checksum the CRC32C of the whole file
 */
public record FileDescription(long fileId, long size, int checksum) {
  static final String EXTENSION = ".dat";

  public static FileDescription read(BinaryReader reader) {
    return new FileDescription(reader.readLong(), reader.readVarLong(), reader.readInt());
  }

  public void write(BinaryWriter writer) {
    writer.writeLong(fileId);
    writer.writeVarLong(size);
    writer.writeInt(checksum);
  }

  public static String formatName(long fileId) {
    return HexFormat.of().toHexDigits(fileId) + EXTENSION;
  }
}
