package io.lepanto.dataflow.window;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.exchange.RowRouter;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ChunkStore;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import java.util.Arrays;
import java.util.List;

/** Rows divided by a range index that arrives in the column after theirs. They may spill. */
final class RangeBuffers implements AutoCloseable {
  /** Each driver has an incomplete chunk for each range. */
  private static final int CHUNK_ROW_COUNT = 512;

  private final ChunkStore store;
  private final int rangeColumn;
  private final RowBuffer[] ranges;

  RangeBuffers(OperatorContext context, List<Representation> representations, int rangeCount) {
    store = ChunkStore.createInMemory(context);
    rangeColumn = representations.size();
    ranges = new RowBuffer[rangeCount];
    Arrays.setAll(ranges, _ -> new RowBuffer(store, representations));
  }

  RowBuffer getRange(int rangeIndex) {
    return ranges[rangeIndex];
  }

  /** Returns one driver's consumer. Its rows are visible after it has finished. */
  BatchConsumer createWriter() {
    return new Writer();
  }

  @Override
  public void close() {
    store.close();
  }

  private final class Writer implements BatchConsumer {
    private final List<RowBuffer.Writer> writers =
        Arrays.stream(ranges).map(range -> range.createWriter(CHUNK_ROW_COUNT)).toList();
    private final RowRouter router = new ColumnRouter(ranges.length, rangeColumn, range -> range);

    @Override
    public void accept(RowBatch batch) {
      router.routeRows(batch);
      for (int range = 0; range < ranges.length; range++) {
        int start = router.getStart(range);
        writers
            .get(range)
            .appendSelected(
                batch, router.getRowIndexes(), start, start + router.getRowCount(range));
      }
    }

    @Override
    public void finish() {
      writers.forEach(BatchConsumer::finish);
    }
  }
}
