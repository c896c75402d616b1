package io.lepanto.storage.file;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;

/** A checksummed range of a {@link DataFile}: the unit of reading and caching. */
public record Block(long offset, int length, int checksum) {
  public static Block read(BinaryReader reader) {
    return new Block(reader.readVarLong(), reader.readVarInt(), reader.readInt());
  }

  public void write(BinaryWriter writer) {
    writer.writeVarLong(offset);
    writer.writeVarInt(length);
    writer.writeInt(checksum);
  }
}
