package io.lepanto.dataflow.scan;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the slices of a distributed table that can hold rows of interest. */
final class SlicePruner {
  private static final int MAX_KEY_COUNT = 4096;

  private static final int MAX_ENUMERATED_KEY_COUNT = 1 << 16;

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

  /**
   * Divides {@code constraint} among the slices of a fragment, by slice mask. If it allows few
   * values of the distribution key, each slice gets those that hash to it. A page spans far more
   * keys than it holds, so only then do scattered ranges exclude pages.
   */
  static SortedMap<Integer, ScanConstraint> divideKeys(
      TableSchema schema, ScanConstraint constraint, int fragmentId, int fragmentCount) {
    ColumnConstraint keys =
        constraint.columns().stream()
            .filter(column -> schema.distributionColumns().equals(List.of(column.columnIndex())))
            .filter(SlicePruner::isEnumerable)
            .findFirst()
            .orElse(null);
    if (keys == null) {
      return new TreeMap<>(Map.of(Partitioning.ALL_SLICES, constraint));
    }
    Map<Integer, List<ValueRange>> pointsBySlice = new HashMap<>();
    for (ValueRange range : keys.ranges()) {
      // An excluded bound only costs a search.
      LongStream.rangeClosed(
              (Long) requireNonNull(range.low()), (Long) requireNonNull(range.high()))
          .forEach(
              key -> {
                long hash = Hashing.absorbWord(Hashing.SEED, key);
                if (Partitioning.getFragment(hash, fragmentCount) == fragmentId) {
                  pointsBySlice
                      .computeIfAbsent(Partitioning.getSlice(hash), _ -> new ArrayList<>())
                      .add(new ValueRange(key, true, key, true));
                }
              });
    }
    SortedMap<Integer, ScanConstraint> constraints = new TreeMap<>();
    pointsBySlice.forEach(
        (slice, points) -> {
          List<ColumnConstraint> columns = new ArrayList<>(constraint.columns());
          columns.set(
              columns.indexOf(keys), new ColumnConstraint(keys.columnIndex(), points, false));
          constraints.put(1 << slice, new ScanConstraint(columns));
        });
    return constraints;
  }

  /** One range already excludes all but about one page of each slice. */
  private static boolean isEnumerable(ColumnConstraint column) {
    long keyCount = 0;
    for (ValueRange range : column.ranges()) {
      if (!(range.low() instanceof Long low && range.high() instanceof Long high)
          || Long.compareUnsigned(high - low, MAX_ENUMERATED_KEY_COUNT - keyCount) >= 0) {
        return false;
      }
      keyCount += high - low + 1;
    }
    return column.ranges().size() > 1;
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
