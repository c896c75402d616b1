package io.lepanto.dataflow.join;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the {@link HotRowDiverter}s of some nodes have seen of one input.
 *
 * @param divertedRowCounts by key hash, for the most frequent keys only
 */
record KeyCounts(long rowCount, long divertedRowCount, Map<Long, Long> divertedRowCounts) {
  static final KeyCounts NONE = new KeyCounts(0, 0, Map.of());

  static KeyCounts combine(List<KeyCounts> parts) {
    Map<Long, Long> counts = new HashMap<>();
    for (KeyCounts part : parts) {
      part.divertedRowCounts.forEach((hash, count) -> counts.merge(hash, count, Long::sum));
    }
    return new KeyCounts(
        parts.stream().mapToLong(KeyCounts::rowCount).sum(),
        parts.stream().mapToLong(KeyCounts::divertedRowCount).sum(),
        counts.entrySet().stream()
            .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
            .limit(HeavyHitterSketch.MAX_HOT_KEY_COUNT)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /** Returns the diverted rows of a key, or 0 unless they are at least {@code minCount}. */
  long getCountIfAtLeast(long hash, long minCount) {
    long count = divertedRowCounts.getOrDefault(hash, 0L);
    return count >= minCount ? count : 0;
  }
}
