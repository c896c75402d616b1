package io.lepanto.storage.file;

import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.ReadBatch;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link ReadBatch} of blocks, which keeps their files open. It verifies nothing. */
public final class BlockBatch implements AutoCloseable {
  private final ReadBatch ranges;
  private final IdentityHashMap<Block, Integer> rangeIndexes = new IdentityHashMap<>();
  private final List<DataFile> acquiredFiles = new ArrayList<>();

  private BlockBatch(ReadBatch ranges) {
    this.ranges = ranges;
  }

  /** Returns an empty batch for the disk of {@code file}, or null if that has none to give. */
  public static @Nullable BlockBatch tryCreateBatch(DataFile file, int readAheadDepth) {
    ReadBatch ranges = file.getDisk().tryCreateBatch(readAheadDepth);
    return ranges == null ? null : new BlockBatch(ranges);
  }

  public boolean hasRoom(List<Block> blocks) {
    return ranges.hasRoom(blocks.size(), blocks.stream().mapToLong(Block::length).sum());
  }

  /** Adds those of {@code blocks} that fit. */
  public void addBlocks(DataFile file, List<Block> blocks) {
    DiskFile handle = file.pinHandle();
    acquiredFiles.add(file);
    blocks.forEach(
        block -> rangeIndexes.put(block, ranges.addRange(handle, block.offset(), block.length())));
  }

  public void submitBlocks() {
    ranges.submitRanges();
  }

  /** Copies {@code block} to the start of {@code output}, or returns false if it was not read. */
  public boolean tryCopyBlock(Block block, byte[] output) {
    int rangeIndex = rangeIndexes.getOrDefault(block, ReadBatch.NOT_ADDED);
    return rangeIndex != ReadBatch.NOT_ADDED && ranges.tryCopyRange(rangeIndex, output);
  }

  @Override
  public void close() {
    ranges.close();
    acquiredFiles.forEach(DataFile::releaseHandle);
  }
}
