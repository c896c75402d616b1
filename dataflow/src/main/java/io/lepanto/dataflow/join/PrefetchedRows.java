package io.lepanto.dataflow.join;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.task.TaskContext;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * A pipeline that has run into a buffer until it ended or passed a limit. That measures a small
 * input exactly, and proves a large one large, without a statistic and without buffering it whole.
 * At the limit the pipeline's drivers wait, and they resume when the rows are produced.
 */
public final class PrefetchedRows {
  private final TaskContext context;
  private final RowBuffer buffer;
  private final LongPredicate isOverLimit;
  private final AtomicLong bufferedWeight = new AtomicLong();
  private final AtomicLong bufferedRowCount = new AtomicLong();
  private final CompletableFuture<Boolean> limitReached = new CompletableFuture<>();
  private final CompletableFuture<Supplier<BatchConsumer>> consumers = new CompletableFuture<>();
  private final CompletableFuture<Void> completion;

  /**
   * Runs {@code source} into {@code buffer} until it ends or has passed {@code weightLimit}, which
   * is in the unit of {@link JoinCosts#weighRows}.
   */
  public PrefetchedRows(TaskContext context, RowSource source, RowBuffer buffer, long weightLimit) {
    this(context, source, buffer, weight -> weight > weightLimit);
  }

  /** Stops at the buffered weight for which {@code isOverLimit} turns true. It must stay true. */
  public PrefetchedRows(
      TaskContext context, RowSource source, RowBuffer buffer, LongPredicate isOverLimit) {
    this.context = context;
    this.buffer = buffer;
    this.isOverLimit = isOverLimit;
    completion =
        context.startBackgroundDriver(
            () -> source.produce(Gate::new),
            () -> consumers.complete(() -> DiscardingConsumer.INSTANCE));
    context.getProfiler().runWait(CompletableFuture.anyOf(completion, limitReached)::join);
    context.throwIfAborted();
  }

  /** Returns whether the buffer has all rows. */
  public boolean isComplete() {
    return !limitReached.isDone();
  }

  public long getWeight() {
    return bufferedWeight.get();
  }

  public long getRowCount() {
    return bufferedRowCount.get();
  }

  /** Returns all rows, which can be produced only once unless they are complete. */
  public RowSource getRows() {
    if (isComplete()) {
      return buffer;
    }
    return newConsumers -> {
      consumers.complete(newConsumers);
      context.getProfiler().runWait(completion::join);
      context.throwIfAborted();
      buffer.produce(newConsumers);
      buffer.close();
    };
  }

  /** Passes one driver's rows to the buffer, and after the limit to a consumer of the result. */
  private final class Gate implements BatchConsumer {
    private BatchConsumer target = buffer.createWriter();
    private boolean isBuffering = true;

    @Override
    public void accept(RowBatch batch) {
      if (isBuffering && isOverLimit.test(bufferedWeight.get())) {
        isBuffering = false;
        target.finish();
        limitReached.complete(true);
        context.getProfiler().runWait(consumers::join);
        target = consumers.join().get();
      } else if (isBuffering) {
        bufferedRowCount.addAndGet(batch.getRowCount());
        bufferedWeight.addAndGet(JoinCosts.weighRows(batch.getRowCount(), batch.getSizeInBytes()));
      }
      target.accept(batch);
    }

    @Override
    public void finish() {
      target.finish();
    }

    @Override
    public boolean isSatisfied() {
      return target.isSatisfied();
    }
  }
}
