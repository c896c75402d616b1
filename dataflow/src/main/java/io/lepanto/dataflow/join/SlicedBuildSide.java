package io.lepanto.dataflow.join;

import io.lepanto.common.type.Representation;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.dataflow.distribution.SlicedRows;
import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.task.TaskContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.filter.RuntimeFilter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The build side of a co-located join, which is evaluated for the slices that the probe side is
 * about to read. The join and its runtime filter share one evaluation. Thread-safe.
 */
final class SlicedBuildSide {
  private final TaskContext context;
  private final NodeStatistics statistics;
  private final List<Representation> representations;
  private final SlicedRows input;
  private final Map<SliceSet, RowBuffer> buffers = new HashMap<>();
  private boolean isReleased;

  SlicedBuildSide(TaskContext context, List<Representation> representations, SlicedRows input) {
    this.context = context;
    this.representations = representations;
    this.input = input;
    statistics = context.getProfiler().getCurrentOperator();
  }

  boolean isLarge() {
    return input.isLarge();
  }

  /** Returns the rows of {@code slices}, which stay buffered until they are taken. */
  synchronized RowBuffer getRows(SliceSet slices) {
    RowBuffer rows = takeRows(slices);
    buffers.put(slices, rows);
    return rows;
  }

  /** Returns the rows of {@code slices}, which the caller closes. */
  synchronized RowBuffer takeRows(SliceSet slices) {
    RowBuffer buffered = buffers.remove(slices);
    return buffered != null
        ? buffered
        : context.getProfiler().callFor(statistics, () -> collectRows(slices));
  }

  /** Applies {@code factory} to the rows of {@code slices}, or returns null after the release. */
  synchronized @Nullable RuntimeFilter createFilter(
      SliceSet slices, Function<RowBuffer, @Nullable RuntimeFilter> factory) {
    return isReleased ? null : factory.apply(getRows(slices));
  }

  /** Frees the input and the rows that were not taken. */
  synchronized void releaseInput() {
    isReleased = true;
    buffers.values().forEach(RowBuffer::close);
    input.releaseAction().run();
  }

  private RowBuffer collectRows(SliceSet slices) {
    RowBuffer rows = new RowBuffer(context, representations);
    Set<Integer> missingIds = new HashSet<>(slices.sliceIds());
    for (SliceSet subset : buffers.keySet().stream().filter(slices::containsAll).toList()) {
      try (RowBuffer part = takeRows(subset)) {
        part.produce(rows::createWriter);
      }
      missingIds.removeAll(subset.sliceIds());
    }
    input.readSlices(new SliceSet(missingIds)).produce(rows::createWriter);
    return rows;
  }
}
