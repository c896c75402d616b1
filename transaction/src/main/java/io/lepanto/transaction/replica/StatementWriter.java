package io.lepanto.transaction.replica;

import io.lepanto.common.io.StatementThreads;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.segment.StagedSegmentBuilder;
import io.lepanto.transaction.BulkWriter;
import io.lepanto.transaction.TransactionHandle;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects a statement's writes on query threads. A few rows stay in memory and are written under
 * key locks. More are sorted and encoded into segments, by whichever thread fills the buffer, which
 * then waits until they are staged while the other threads fill the next one.
 */
final class StatementWriter implements BulkWriter {
  private static final int MAX_LOCKED_ROW_COUNT = 512;
  private static final long MAX_LOCKED_BYTES = 256 << 10;

  /** The full buffers that may be encoded and staged at once. More rows wait for them. */
  private static final int MAX_FULL_BUFFER_COUNT = 2;

  private final Semaphore fullBufferPermits = new Semaphore(MAX_FULL_BUFFER_COUNT);
  private final Scheduler scheduler;
  private final BulkWriteService service;
  private final TransactionHandle handle;
  private final TableSchema schema;
  private final long segmentBytes;
  private final List<RowBatch> bufferedInserts = new ArrayList<>();
  private final List<RowBatch> bufferedDeletes = new ArrayList<>();
  private final List<Long> stagedIds = new CopyOnWriteArrayList<>();
  private long rowCount;
  private long deletedKeyCount;
  private long byteCount;

  /** Null while the statement is small. */
  private @Nullable StagedSegmentBuilder builder;

  StatementWriter(
      Scheduler scheduler,
      BulkWriteService service,
      TransactionHandle handle,
      TableSchema schema,
      long segmentBytes) {
    this.segmentBytes = segmentBytes;
    this.scheduler = scheduler;
    this.service = service;
    this.handle = handle;
    this.schema = schema;
  }

  @Override
  public void insertRows(RowBatch rows) {
    stageFullBuffer(addBatch(rows, false));
  }

  @Override
  public void deleteKeys(RowBatch keys) {
    stageFullBuffer(addBatch(keys, true));
  }

  @Override
  public synchronized @Nullable List<Object> finishStatement() {
    if (builder != null) {
      stageSegments(builder);
      return writeSegments().orElse(null);
    }
    List<List<Object>> deletedKeys = new ArrayList<>();
    for (List<@Nullable Object> key : listRows(bufferedDeletes)) {
      deletedKeys.add(key.stream().<Object>map(Objects::requireNonNull).toList());
    }
    List<List<@Nullable Object>> insertedRows = listRows(bufferedInserts);
    return awaitOnLoop(() -> service.writeRows(handle, schema, deletedKeys, insertedRows))
        .orElse(null);
  }

  private Optional<List<Object>> writeSegments() {
    long startNanos = scheduler.getNanos();
    CompletableFuture<Boolean> hint =
        deletedKeyCount < DeletionHint.MIN_KEY_COUNT
            ? CompletableFuture.completedFuture(false)
            : scheduler.callOnLoop(() -> service.sendDeletionHint(schema.tableId(), stagedIds));
    Optional<List<Object>> duplicate =
        awaitOnLoop(() -> service.writeSegments(handle, schema.tableId(), stagedIds));
    if (!hint.isDone()) {
      // A slow backup gets as long again as this copy took.
      Duration timeout = Duration.ofNanos(scheduler.getNanos() - startNanos);
      scheduler.dispatch(() -> scheduler.schedule(timeout, () -> hint.complete(false)));
      Futures.awaitResult(hint);
    }
    return duplicate;
  }

  /** Buffers {@code batch}, and returns a builder that has become full, if any. */
  private synchronized @Nullable StagedSegmentBuilder addBatch(RowBatch batch, boolean isDeletion) {
    deletedKeyCount += isDeletion ? batch.getRowCount() : 0;
    StagedSegmentBuilder current = builder;
    if (current == null) {
      rowCount += batch.getRowCount();
      byteCount += batch.getSizeInBytes();
      if (rowCount <= MAX_LOCKED_ROW_COUNT && byteCount <= MAX_LOCKED_BYTES) {
        if (batch.getRowCount() > 0) {
          (isDeletion ? bufferedDeletes : bufferedInserts).add(batch.copy());
        }
        return null;
      }
      current = createBuilder();
      for (RowBatch keys : bufferedDeletes) {
        addToBuilder(current, keys, true);
      }
      for (RowBatch rows : bufferedInserts) {
        addToBuilder(current, rows, false);
      }
    }
    addToBuilder(current, batch, isDeletion);
    boolean isFull = current.getBufferedBytes() >= service.computeBufferShare(segmentBytes);
    if (isFull) {
      // The holders of the permits end at an interrupt or an abort, and need no monitor.
      fullBufferPermits.acquireUninterruptibly();
    }
    builder = isFull ? createBuilder() : current;
    return isFull ? current : null;
  }

  private StagedSegmentBuilder createBuilder() {
    return new StagedSegmentBuilder(schema, StatementThreads::pauseIfDue);
  }

  private void stageFullBuffer(@Nullable StagedSegmentBuilder fullBuilder) {
    if (fullBuilder != null) {
      try {
        stageSegments(fullBuilder);
      } finally {
        fullBufferPermits.release();
      }
    }
  }

  private void stageSegments(StagedSegmentBuilder fullBuilder) {
    boolean hasInserts = fullBuilder.hasInserts();
    for (byte[] segment : fullBuilder.buildSegments()) {
      List<StagedChunk> chunks = StagedChunk.splitSegment(segment);
      stagedIds.add(
          awaitOnLoop(
              () ->
                  hasInserts
                      ? service.stageNewRows(handle, chunks)
                      : service.stageSegment(handle, chunks)));
    }
  }

  private <T> T awaitOnLoop(Supplier<CompletableFuture<T>> operation) {
    return Futures.awaitResult(scheduler.callOnLoop(operation));
  }

  private static void addToBuilder(
      StagedSegmentBuilder builder, RowBatch batch, boolean isDeletion) {
    int[] indexes = IntStream.range(0, batch.getRowCount()).toArray();
    if (isDeletion) {
      builder.addDeletes(batch, indexes, 0, indexes.length);
    } else {
      builder.addInserts(batch, indexes, 0, indexes.length);
    }
  }

  private static List<List<@Nullable Object>> listRows(List<RowBatch> batches) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (RowBatch batch : batches) {
      for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
        rows.add(batch.getRow(rowIndex));
      }
    }
    return rows;
  }
}
