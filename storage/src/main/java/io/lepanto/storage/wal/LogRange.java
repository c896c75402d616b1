package io.lepanto.storage.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Consecutive entries, and the segments that hold them. Each segment supersedes what the earlier
 * ones hold after its previous position.
 */
record LogRange(LogOutline outline, List<LogSegment> segments) {
  /** The entries of one segment that are part of a range end at {@code lastIndex}. */
  record Extent(LogSegment segment, long lastIndex) {}

  /** Returns this range, continued by {@code next} from a base position that it contains. */
  LogRange append(LogOutline next, LogSegment segment) {
    LogOutline joined = outline.truncateAfter(next.base().index());
    for (LogPosition epochEnd : next.epochEnds()) {
      joined = joined.extendTo(epochEnd);
    }
    List<LogSegment> joinedSegments = new ArrayList<>(segments);
    joinedSegments.add(segment);
    return new LogRange(joined, joinedSegments);
  }

  /** Returns the ranges on either side of {@code damagedIndex}, up to {@code lastIndex}. */
  List<LogRange> splitAround(long damagedIndex, long lastIndex) {
    return Stream.of(
            outline.truncateAfter(damagedIndex - 1),
            outline.truncateAfter(lastIndex).discardThrough(damagedIndex))
        .filter(part -> !part.epochEnds().isEmpty())
        .map(part -> new LogRange(part, List.copyOf(segments)))
        .toList();
  }

  /** Returns the segment that holds {@code index}, and its entries up to {@code maxIndex}. */
  Extent findExtent(long index, long maxIndex) {
    long lastIndex = maxIndex;
    int slot = segments.size() - 1;
    while (segments.get(slot).getPreviousPosition().index() >= index) {
      lastIndex = Math.min(lastIndex, segments.get(slot--).getPreviousPosition().index());
    }
    return new Extent(segments.get(slot), lastIndex);
  }
}
