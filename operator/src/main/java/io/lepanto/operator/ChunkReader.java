package io.lepanto.operator;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.StringPool;
import java.util.List;

/** The buffers into which one thread decodes chunks of {@link RowBuffer}s with one layout. */
public final class ChunkReader {
  private final RowBatch blockRows;
  private final RowBatch chunkRows;
  private byte[] bytes = new byte[0];

  public ChunkReader(List<Representation> representations) {
    blockRows = RowBatch.create(representations);
    chunkRows = RowBatch.create(representations);
  }

  /** Returns the rows of {@code blocks}, which are valid until the next call. */
  RowBatch readBlocks(List<ChunkStore.Block> blocks, StringPool stringPool) {
    chunkRows.clear();
    for (ChunkStore.Block block : blocks) {
      // The slack lets the decoder use its widest loads to the end.
      int requiredBytes = block.getLength() + 2 * Packing.SLACK_BYTES;
      if (bytes.length < requiredBytes) {
        int capacity = requiredBytes + requiredBytes / 4;
        AllocationMeter.reserveBytes(this, capacity - bytes.length);
        bytes = new byte[capacity];
      }
      block.readBytes(bytes);
      blockRows.read(new BinaryReader(bytes, 0, block.getLength()), stringPool);
      if (blocks.size() == 1) {
        return blockRows;
      }
      chunkRows.appendRange(blockRows, 0, blockRows.getRowCount());
    }
    return chunkRows;
  }
}
