package io.lepanto.dataflow.distribution;

import io.lepanto.operator.RowSource;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Rows that are the union of one independent result for each slice, which any node with a copy of
 * the slice can compute: a scan with its filters, projections, and co-located joins and aggregates.
 *
 * @param reader returns the lazily evaluated rows of some slices, any number of times
 * @param isLarge whether this node's share is worth reading in more than one call
 * @param releaseAction frees what the calls of {@code reader} share, after the last one
 */
public record SlicedRows(
    Function<SliceSet, RowSource> reader, boolean isLarge, Runnable releaseAction) {
  public RowSource readSlices(SliceSet slices) {
    return reader.apply(slices);
  }

  /** Returns {@code source}, after whose production the {@link #releaseAction} runs. */
  public RowSource releaseAfter(RowSource source) {
    return consumers -> {
      source.produce(consumers);
      releaseAction.run();
    };
  }

  SlicedRows addOperator(UnaryOperator<RowSource> operator) {
    return new SlicedRows(reader.andThen(operator), isLarge, releaseAction);
  }

  SlicedRows addReleaseAction(Runnable action) {
    return new SlicedRows(
        reader,
        isLarge,
        () -> {
          releaseAction.run();
          action.run();
        });
  }
}
