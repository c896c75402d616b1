package io.lepanto.dataflow.scan;

import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Hashing;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the slices of a distributed table that can hold rows of interest. */
final class SlicePruner {
  private static final int MAX_KEY_COUNT = 4096;

  private SlicePruner() {}

  /** Returns a slice mask for each fragment that can hold a row satisfying {@code constraint}. */
  static SortedMap<Integer, Integer> findSlices(
      TableSchema schema, ScanConstraint constraint, int fragmentCount) {
    SortedMap<Integer, Integer> sliceMasks = new TreeMap<>();
    List<Long> hashes = hashPossibleKeys(schema, constraint);
    if (hashes == null) {
      for (int fragmentId = 0; fragmentId < fragmentCount; fragmentId++) {
        sliceMasks.put(fragmentId, Partitioning.ALL_SLICES);
      }
      return sliceMasks;
    }
    for (long hash : hashes) {
      sliceMasks.merge(
          Partitioning.getFragment(hash, fragmentCount),
          1 << Partitioning.getSlice(hash),
          (left, right) -> left | right);
    }
    return sliceMasks;
  }

  /** Returns the hash of each possible distribution key, or null if they are not few and known. */
  private static @Nullable List<Long> hashPossibleKeys(
      TableSchema schema, ScanConstraint constraint) {
    List<Long> hashes = List.of(Hashing.SEED);
    for (int columnIndex : schema.distributionColumns()) {
      List<ValueRange> points =
          constraint.columns().stream()
              .filter(column -> column.columnIndex() == columnIndex)
              .map(ColumnConstraint::ranges)
              .filter(
                  ranges -> ranges.stream().map(ValueRange::getPoint).allMatch(Objects::nonNull))
              .findFirst()
              .orElse(null);
      if (points == null || (long) hashes.size() * points.size() > MAX_KEY_COUNT) {
        return null;
      }
      hashes =
          hashes.stream()
              .flatMap(
                  hash -> points.stream().map(point -> Hashing.absorbValue(hash, point.getPoint())))
              .toList();
    }
    return hashes;
  }
}
