package io.lepanto.dataflow.task;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ChunkReader;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The output of finished rounds, which a later attempt of the same statement replays. */
final class RetainedOutputs {
  static final Executor EXPIRY_EXECUTOR = CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS);

  record StageKey(int nodeId, int gatewayNodeId, long startMicros, int planNodeIndex) {}

  record Output(StageKey key, long queryId, SliceSet slices, RowBuffer rows) {}

  static final Queue<Output> OUTPUTS = new ConcurrentLinkedQueue<>();

  private RetainedOutputs() {}

  /** Returns {@code source}, which also copies its rows to {@code copy}. */
  static RowSource copyRows(RowSource source, RowBuffer copy) {
    return source.addOperator(
        consumer ->
            new BatchConsumer() {
              private final BatchConsumer writer = copy.createWriter();

              @Override
              public void accept(RowBatch batch) {
                writer.accept(batch);
                consumer.accept(batch);
              }

              @Override
              public void finish() {
                writer.finish();
                consumer.finish();
              }
            });
  }

  /** Reads {@code rows} without the checkpoints of their task, which has been aborted. */
  static void replayRows(RowBuffer rows, BatchConsumer consumer) {
    ChunkReader reader = new ChunkReader(rows.getRepresentations());
    for (int index = 0; index < rows.getChunkCount(); index++) {
      consumer.accept(rows.readChunk(index, reader));
    }
    consumer.finish();
  }
}
