package io.lepanto.workload.data;

import java.util.List;
import java.util.stream.IntStream;

/** The history blocks from {@code start} up to, but not including, {@code end}. */
public record BlockRange(int start, int end) {
  /** Returns consecutive ranges of at most {@code maxBlockCount} blocks that cover this one. */
  public List<BlockRange> splitRange(int maxBlockCount) {
    return IntStream.iterate(start, first -> first < end, first -> first + maxBlockCount)
        .mapToObj(first -> new BlockRange(first, Math.min(end, first + maxBlockCount)))
        .toList();
  }
}
