package io.lepanto.storage.segment;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.KeyFilter;
import io.lepanto.storage.file.Block;
import java.util.Arrays;

/**
 * The metadata of up to {@link #MAX_ROW_COUNT} consecutive rows of one slice of a segment.
 *
 * @param pageKeys the key of the first row of each page
 * @param blocks one for each column, then the commit timestamps, then the {@link KeyFilter}
 * @param zoneMaps one for each column, then the commit timestamps
 * @param chunkChecksums likewise, for a {@link PartialBlock}
 */
public record RowGroup(
    int rowCount,
    ByteString[] pageKeys,
    ByteString lastKey,
    Block[] blocks,
    ZoneMap[] zoneMaps,
    int[][] chunkChecksums) {
  public static final int MAX_ROW_COUNT = 16 * ColumnBlock.PAGE_ROWS;

  public int getSlice() {
    return lastKey.getBytes()[0];
  }

  public ByteString getFirstKey() {
    return pageKeys[0];
  }

  public KeyRange getKeyRange() {
    return new KeyRange(getFirstKey(), KeyRange.computeSuccessor(lastKey));
  }

  static RowGroup read(BinaryReader reader, int columnCount) {
    int rowCount = reader.readVarInt();
    ByteString[] pageKeys = new ByteString[Math.ceilDiv(rowCount, ColumnBlock.PAGE_ROWS)];
    Arrays.setAll(pageKeys, _ -> ByteString.wrap(reader.readBytes()));
    ByteString lastKey = ByteString.wrap(reader.readBytes());
    Block[] blocks = new Block[columnCount + 2];
    Arrays.setAll(blocks, _ -> Block.read(reader));
    ZoneMap[] zoneMaps = new ZoneMap[columnCount + 1];
    Arrays.setAll(zoneMaps, _ -> ZoneMap.read(reader));
    int[][] chunkChecksums = new int[columnCount + 1][];
    for (int slot = 0; slot <= columnCount; slot++) {
      chunkChecksums[slot] = PartialBlock.allocateChecksums(blocks[slot].length());
      Arrays.setAll(chunkChecksums[slot], _ -> reader.readInt());
    }
    return new RowGroup(rowCount, pageKeys, lastKey, blocks, zoneMaps, chunkChecksums);
  }

  void write(BinaryWriter writer) {
    writer.writeVarInt(rowCount);
    for (ByteString pageKey : pageKeys) {
      writer.writeBytes(pageKey.getBytes());
    }
    writer.writeBytes(lastKey.getBytes());
    for (Block block : blocks) {
      block.write(writer);
    }
    for (ZoneMap zoneMap : zoneMaps) {
      zoneMap.write(writer);
    }
    for (int[] checksums : chunkChecksums) {
      for (int checksum : checksums) {
        writer.writeInt(checksum);
      }
    }
  }
}
