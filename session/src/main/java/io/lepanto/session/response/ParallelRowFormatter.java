package io.lepanto.session.response;

import io.lepanto.common.io.StatementThreads;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.session.copy.RowEncoder;
import io.lepanto.transaction.protocol.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Encodes the rows of a result, and passes them on in order. The first rows are encoded on the
 * caller's thread; after those, each batch is encoded on a virtual thread of its own.
 */
public final class ParallelRowFormatter {
  private final Supplier<RowEncoder> encoders;
  private final Consumer<RowChunk> output;
  private final int maxPendingCount;

  /** Encodes the header, the first rows and the trailer. */
  private final RowChunkBuilder builder;

  private final Queue<CompletableFuture<List<RowChunk>>> pendingBatches = new ArrayDeque<>();
  private long rowCount;

  public ParallelRowFormatter(
      Supplier<RowEncoder> encoders, Consumer<RowChunk> output, int threadCount) {
    this.encoders = encoders;
    this.output = output;
    maxPendingCount = threadCount;
    builder = new RowChunkBuilder(encoders.get(), output);
  }

  public void addRows(RowBatch batch) {
    if (rowCount < RowBatch.TARGET_ROW_COUNT || maxPendingCount == 1) {
      builder.addRows(batch);
    } else {
      builder.flushRows();
      RowBatch copy = batch.copy();
      pendingBatches.add(
          CompletableFuture.supplyAsync(() -> encodeRows(copy), StatementThreads::forkThread));
      while (!pendingBatches.isEmpty()
          && (pendingBatches.size() > maxPendingCount || pendingBatches.element().isDone())) {
        emitOldestBatch();
      }
    }
    rowCount += batch.getRowCount();
  }

  /** Passes on the remaining rows, and returns the number of all rows. */
  public long finishRows() {
    while (!pendingBatches.isEmpty()) {
      emitOldestBatch();
    }
    builder.finishRows();
    return rowCount;
  }

  private void emitOldestBatch() {
    Futures.awaitResult(pendingBatches.remove()).forEach(output);
  }

  @SuppressWarnings("UnnecessaryMethodReference") // The reference omits the encoder's header.
  private List<RowChunk> encodeRows(RowBatch batch) {
    List<RowChunk> chunks = new ArrayList<>();
    RowChunkBuilder rows = new RowChunkBuilder(encoders.get()::encodeRow, chunks::add);
    rows.addRows(batch);
    rows.flushRows();
    return chunks;
  }
}
