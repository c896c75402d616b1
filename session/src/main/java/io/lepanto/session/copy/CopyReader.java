package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.StatementThreads;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.write.FailingRow;
import io.lepanto.operator.write.SourceLines;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses the data of a COPY FROM into column batches whose last column is the line number, reading
 * only as fast as its consumers accept them.
 *
 * <p>Drivers take turns to find the next block of records, which is a small part of the work, and
 * parse their blocks in parallel. Each full block starts one more driver, up to the limit. Of
 * several bad rows, the one in the earliest block is reported.
 */
public final class CopyReader implements RowSource {
  private final String tableName;
  private final CopyFormat format;
  private final int maxDriverCount;

  /** Guards the fields below it. It is held while waiting for the client. */
  private final ReentrantLock inputLock = new ReentrantLock();

  private final RecordScanner scanner;
  private final Queue<CompletableFuture<Void>> otherDrivers = new ConcurrentLinkedQueue<>();
  private long blockCount;
  private boolean isAtEnd;

  private final AtomicReference<@Nullable Failure> firstFailure = new AtomicReference<>();

  private record Failure(long blockIndex, Throwable cause) {}

  public CopyReader(String tableName, CopyFormat format, CopySource source, int maxDriverCount) {
    this.tableName = tableName;
    this.format = format;
    this.maxDriverCount = maxDriverCount;
    scanner = format.createScanner(source);
  }

  @Override
  public void produce(Supplier<BatchConsumer> consumers) {
    runDriver(consumers);
    // A driver adds its successor before it ends, so the queue is empty only when all have ended.
    for (CompletableFuture<Void> driver; (driver = otherDrivers.poll()) != null; ) {
      driver.join();
    }
    Failure failure = firstFailure.get();
    if (failure != null) {
      throw DatabaseException.fromThrowable(failure.cause());
    }
  }

  private void runDriver(Supplier<BatchConsumer> consumers) {
    long blockIndex = Long.MAX_VALUE;
    try {
      BatchConsumer consumer = consumers.get();
      BlockParser parser = new BlockParser(tableName, format);
      RecordBlock block = new RecordBlock();
      while ((blockIndex = readBlock(block, consumers)) != Long.MAX_VALUE) {
        StatementThreads.pauseForLoad(block.offsets[block.recordCount]);
        emitBatch(parser.parseBlock(block), block, consumer);
        StatementThreads.pauseIfDue();
      }
      if (firstFailure.get() == null) {
        consumer.finish();
      }
    } catch (RuntimeException | Error cause) {
      recordFailure(blockIndex, cause);
    }
  }

  /** Fills {@code block} and returns its index, or {@code Long.MAX_VALUE} if no block is left. */
  private long readBlock(RecordBlock block, Supplier<BatchConsumer> consumers) {
    inputLock.lock();
    try {
      if (isAtEnd || firstFailure.get() != null) {
        return Long.MAX_VALUE;
      }
      long blockIndex = blockCount++;
      try {
        isAtEnd = !block.readRecords(scanner);
      } catch (DatabaseException e) {
        // The records before the malformed one are still parsed, since their errors come first.
        recordFailure(blockIndex + 1, SourceLines.addContext(e, tableName, scanner.lineNumber));
        return blockIndex;
      }
      if (!isAtEnd && blockCount < maxDriverCount) {
        otherDrivers.add(
            CompletableFuture.runAsync(() -> runDriver(consumers), StatementThreads::forkThread));
      }
      return blockIndex;
    } finally {
      inputLock.unlock();
    }
  }

  /** Constraints are checked on this thread, on batches whose rows match those of the input. */
  private void emitBatch(RowBatch batch, RecordBlock block, BatchConsumer consumer) {
    try {
      consumer.accept(batch);
    } catch (DatabaseException e) {
      throw e.getCause() instanceof FailingRow row
          ? SourceLines.addContext(e, tableName, block.lineNumbers[row.getRowIndex()])
          : e;
    }
  }

  private void recordFailure(long blockIndex, Throwable cause) {
    firstFailure.updateAndGet(
        earlier ->
            earlier != null && earlier.blockIndex() <= blockIndex
                ? earlier
                : new Failure(blockIndex, cause));
  }
}
