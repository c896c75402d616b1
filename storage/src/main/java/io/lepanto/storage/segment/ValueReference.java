package io.lepanto.storage.segment;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.storage.file.Block;

/**
 * The location of a wide value, which a column block holds instead of the value.
 *
 * <pre>
 * reference = fileId:i64 offset:varint length:varint crc32c:i32
 * </pre>
 */
public record ValueReference(long fileId, Block block) {
  /** Longer values of columns outside the primary key are stored apart. */
  public static final int MAX_INLINE_BYTES = 256;

  /** The id of the file that holds the reference, whose real id differs between replicas. */
  static final long SAME_FILE = 0;

  public static ValueReference read(BinaryReader reader) {
    return new ValueReference(reader.readLong(), Block.read(reader));
  }

  public void write(BinaryWriter writer) {
    writer.writeLong(fileId);
    block.write(writer);
  }

  static ValueReference decode(BytesVector references, int index) {
    int start = references.getStarts()[index];
    BinaryReader reader =
        new BinaryReader(references.getData(), start, references.getLengths()[index]);
    return read(reader);
  }

  void appendTo(BytesVector references) {
    BinaryWriter writer = new BinaryWriter(4 * Long.BYTES);
    write(writer);
    references.appendBytes(writer.getBuffer(), 0, writer.getSize());
  }
}
