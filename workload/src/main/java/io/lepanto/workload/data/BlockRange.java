package io.lepanto.workload.data;

import java.util.List;
import java.util.stream.IntStream;

/** The history blocks from {@code start} up to, but not including, {@code end}. */
public record BlockRange(int start, int end) {
  /** Returns one of {@code part.count()} consecutive ranges of nearly equal size. */
  public BlockRange selectPart(Part part) {
    long blockCount = (long) end - start;
    return new BlockRange(
        start + (int) (blockCount * part.index() / part.count()),
        start + (int) (blockCount * (part.index() + 1) / part.count()));
  }

  /** Returns consecutive ranges of at most {@code maxBlockCount} blocks that cover this one. */
  public List<BlockRange> splitRange(int maxBlockCount) {
    return IntStream.iterate(start, first -> first < end, first -> first + maxBlockCount)
        .mapToObj(first -> new BlockRange(first, Math.min(end, first + maxBlockCount)))
        .toList();
  }
}
