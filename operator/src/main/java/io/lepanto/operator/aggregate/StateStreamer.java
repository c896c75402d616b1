package io.lepanto.operator.aggregate;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import org.jspecify.annotations.Nullable;

/**
 * Passes one driver's rows downstream as state rows. Once most keys repeat on this node, it diverts
 * the rows to the node's partitions instead, which merge them before they cross the network.
 */
final class StateStreamer implements RowSink {
  private final int[] keyColumns;
  private final RepeatSampler sampler;
  private final AggregationPartitions partitions;
  private final BatchConsumer downstream;
  private final AggregationTable converter;
  private @Nullable RowSink partitionWriter;
  private long[] hashes = new long[0];

  StateStreamer(
      AggregationSpecification specification,
      RepeatSampler sampler,
      AggregationPartitions partitions,
      BatchConsumer downstream) {
    this.keyColumns = specification.groupColumns();
    this.sampler = sampler;
    this.partitions = partitions;
    this.downstream = downstream;
    converter = new AggregationTable(specification);
  }

  @Override
  public void accept(RowBatch batch, Kind kind) {
    if (!isStreaming()) {
      if (partitionWriter == null) {
        partitionWriter = partitions.createWriter();
      }
      partitionWriter.accept(batch, kind);
    } else if (kind == Kind.STATE) {
      downstream.accept(batch);
    } else {
      hashes = Batches.ensureLength(hashes, batch.getRowCount());
      batch.computeHashes(keyColumns, hashes);
      sampler.sampleHashes(hashes, batch.getRowCount());
      downstream.accept(converter.convertToStates(batch));
    }
  }

  @Override
  public boolean isStreaming() {
    return !sampler.areRepeatsFrequent() || partitions.hasSpilled();
  }

  @Override
  public void finish() {
    if (partitionWriter != null) {
      partitionWriter.finish();
    }
    downstream.finish();
  }
}
