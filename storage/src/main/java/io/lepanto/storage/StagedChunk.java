package io.lepanto.storage;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes at {@code offset} of an encoded segment of {@code totalBytes}; one log entry's worth.
 */
public record StagedChunk(int totalBytes, int offset, ByteBuffer bytes) {
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  /** Splits an encoded segment, without copying it, into chunks that a store must get in order. */
  public static List<StagedChunk> splitSegment(byte[] segment) {
    List<StagedChunk> chunks = new ArrayList<>();
    for (int offset = 0; offset < segment.length; offset += MAX_CHUNK_BYTES) {
      int end = Math.min(segment.length, offset + MAX_CHUNK_BYTES);
      chunks.add(
          new StagedChunk(segment.length, offset, ByteBuffer.wrap(segment, offset, end - offset)));
    }
    return chunks;
  }

  /** Returns a chunk that shares the buffer of {@code reader}. */
  public static StagedChunk read(BinaryReader reader) {
    int totalBytes = reader.readVarInt();
    int offset = reader.readVarInt();
    int length = reader.readVarInt();
    return new StagedChunk(
        totalBytes, offset, ByteBuffer.wrap(reader.getBuffer(), reader.skipBytes(length), length));
  }

  public void write(BinaryWriter writer) {
    writer.writeVarInt(totalBytes);
    writer.writeVarInt(offset);
    writer.writeVarInt(bytes.remaining());
    int start = writer.reserveBytes(bytes.remaining());
    copyBytes(writer.getBuffer(), start);
  }

  public void copyBytes(byte[] output, int start) {
    bytes.get(bytes.position(), output, start, bytes.remaining());
  }
}
