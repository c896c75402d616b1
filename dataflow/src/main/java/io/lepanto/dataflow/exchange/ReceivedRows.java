package io.lepanto.dataflow.exchange;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.compression.PageCodec;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.operator.sort.SortedMerge;
import java.util.ArrayList;
import java.util.List;

/** The rows that arrive at one receiver, as sources. */
record ReceivedRows(
    OperatorContext context, ExchangeReceiver receiver, List<Representation> representations) {
  /** Further drivers start only after so many pages, which spares a small exchange their cost. */
  private static final int SERIAL_PAGE_COUNT = 16;

  /** Returns the rows in the order of their arrival. */
  RowSource readUnordered() {
    return consumers -> {
      RowBatch batch = RowBatch.create(representations);
      if (!readPage(ExchangeReceiver.ANY_SENDER, new PageCodec(), batch)) {
        return;
      }
      BatchConsumer first = consumers.get();
      if (consumePages(batch, first, SERIAL_PAGE_COUNT)) {
        context.runDrivers(
            context.getDriverCount(),
            driverIndex -> {
              RowBatch ownBatch = driverIndex == 0 ? batch : RowBatch.create(representations);
              if (driverIndex == 0
                  || readPage(ExchangeReceiver.ANY_SENDER, new PageCodec(), ownBatch)) {
                consumePages(ownBatch, driverIndex == 0 ? first : consumers.get(), Long.MAX_VALUE);
              }
            });
      }
    };
  }

  /** Returns the merge of the ordered rows of {@code senderIds}. */
  RowSource readMerged(List<Integer> senderIds, List<SortColumn> ordering) {
    return consumers -> {
      List<SortedMerge.Run> runs = new ArrayList<>();
      for (int senderId : senderIds) {
        PageCodec codec = new PageCodec();
        runs.add(batch -> readPage(senderId, codec, batch));
      }
      SortedMerge.mergeRuns(context, representations, ordering, runs, consumers.get());
    };
  }

  /** Drops what a satisfied consumer has left, for which the senders would wait forever. */
  void discardRemainder() {
    while (receiver.skipPage()) {
      context.checkpoint();
    }
    receiver.close();
  }

  /**
   * Passes on the page in {@code batch} and its successors, {@code pageLimit} in all. Returns true
   * if another is then in {@code batch}, and otherwise finishes {@code consumer}.
   */
  private boolean consumePages(RowBatch batch, BatchConsumer consumer, long pageLimit) {
    PageCodec codec = new PageCodec();
    for (long pageCount = 0; pageCount < pageLimit; pageCount++) {
      consumer.accept(batch);
      if (!readPage(ExchangeReceiver.ANY_SENDER, codec, batch)) {
        consumer.finish();
        return false;
      }
    }
    return true;
  }

  private boolean readPage(int senderId, PageCodec codec, RowBatch target) {
    context.checkpoint();
    return receiver.takePage(senderId, codec, target);
  }
}
