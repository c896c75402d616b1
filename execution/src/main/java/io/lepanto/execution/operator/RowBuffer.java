package io.lepanto.execution.operator;

import io.lepanto.common.type.Representation;
import java.util.List;
import java.util.function.Supplier;

/** Materialized rows, in memory or spilled, which can be replayed any number of times. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class RowBuffer implements RowSource, AutoCloseable {
  public RowBuffer(OperatorContext context, List<Representation> representations) {}

  public static RowBuffer materialize(
      OperatorContext context, List<Representation> representations, RowSource source) {
    throw new UnsupportedOperationException();
  }

  /** Returns a consumer that appends copies; thread-safe. Rows are visible after its finish. */
  public BatchConsumer createWriter() {
    throw new UnsupportedOperationException();
  }

  public List<Representation> getRepresentations() {
    throw new UnsupportedOperationException();
  }

  public long getRowCount() {
    throw new UnsupportedOperationException();
  }

  public long getSizeInBytes() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void produce(Supplier<BatchConsumer> consumers) {
    throw new UnsupportedOperationException();
  }

  /** Replays on the calling thread, in the order of each writer, and finishes {@code consumer}. */
  public void replayInOrder(BatchConsumer consumer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
