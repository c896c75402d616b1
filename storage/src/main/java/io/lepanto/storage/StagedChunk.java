package io.lepanto.storage;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The bytes at {@code offset} of an encoded segment of {@code totalBytes}; one log entry's worth.
 */
public record StagedChunk(int totalBytes, int offset, byte[] bytes) {
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  /** Splits an encoded segment into the chunks that a store must receive in order. */
  public static List<StagedChunk> splitSegment(byte[] segment) {
    List<StagedChunk> chunks = new ArrayList<>();
    for (int offset = 0; offset < segment.length; offset += MAX_CHUNK_BYTES) {
      int end = Math.min(segment.length, offset + MAX_CHUNK_BYTES);
      chunks.add(new StagedChunk(segment.length, offset, Arrays.copyOfRange(segment, offset, end)));
    }
    return chunks;
  }

  public static StagedChunk read(BinaryReader reader) {
    return new StagedChunk(reader.readVarInt(), reader.readVarInt(), reader.readBytes());
  }

  public void write(BinaryWriter writer) {
    writer.writeVarInt(totalBytes);
    writer.writeVarInt(offset);
    writer.writeBytes(bytes);
  }
}
