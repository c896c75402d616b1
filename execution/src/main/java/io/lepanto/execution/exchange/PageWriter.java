package io.lepanto.execution.exchange;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.BatchConsumer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One driver's side of an exchange: it collects rows into pages and hands them to the sender. */
final class PageWriter implements BatchConsumer {
  private static final int MAX_PAGE_BYTES = 128 << 10;
  private static final int MIN_PAGE_BYTES = 8 << 10;

  /** The bytes of unfinished pages that one driver holds over all destinations. */
  private static final int BUFFER_BYTES = 2 << 20;

  private final ExchangeSender sender;
  private final List<Integer> receiverIds;
  private final @Nullable SliceRouter router;
  private final RowBatch[] pages;
  private final long[] pageBytes;
  private final int targetPageBytes;
  private final BinaryWriter encoder = new BinaryWriter();

  /** Creates a writer that sends each row where {@code router} says, or else to every receiver. */
  PageWriter(
      ExchangeSender sender,
      List<Integer> receiverIds,
      @Nullable SliceRouter router,
      List<Representation> representations) {
    this.sender = sender;
    this.receiverIds = receiverIds;
    this.router = router;
    pages = new RowBatch[router == null ? 1 : receiverIds.size()];
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      pages[pageIndex] = RowBatch.create(representations);
    }
    pageBytes = new long[pages.length];
    targetPageBytes = Math.clamp(BUFFER_BYTES / pages.length, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
  }

  @Override
  public void accept(RowBatch batch) {
    if (batch.getRowCount() == 0) {
      return;
    }
    long rowBytes = batch.getSizeInBytes() / batch.getRowCount() + 1;
    if (router == null) {
      appendRows(0, batch, 0, batch.getRowCount(), rowBytes);
      return;
    }
    router.routeRows(batch);
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      int nodeId = receiverIds.get(pageIndex);
      appendRows(pageIndex, batch, router.getStart(nodeId), router.getRowCount(nodeId), rowBytes);
    }
  }

  @Override
  public void finish() {
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      if (pages[pageIndex].getRowCount() > 0) {
        flushPage(pageIndex);
      }
    }
  }

  private void appendRows(int pageIndex, RowBatch batch, int start, int count, long rowBytes) {
    RowBatch page = pages[pageIndex];
    int end = start + count;
    while (start < end) {
      long freeRows = (targetPageBytes - pageBytes[pageIndex]) / rowBytes + 1;
      int limit = Math.min(end - start, RowBatch.TARGET_ROW_COUNT - page.getRowCount());
      int appendedCount = (int) Math.min(freeRows, limit);
      if (router == null) {
        page.appendRange(batch, start, appendedCount);
      } else {
        page.appendSelected(batch, router.getRowIndexes(), start, appendedCount);
      }
      start += appendedCount;
      pageBytes[pageIndex] += appendedCount * rowBytes;
      if (pageBytes[pageIndex] >= targetPageBytes
          || page.getRowCount() == RowBatch.TARGET_ROW_COUNT) {
        flushPage(pageIndex);
      }
    }
  }

  private void flushPage(int pageIndex) {
    RowBatch page = pages[pageIndex];
    encoder.truncate(0);
    page.write(encoder);
    byte[] payload = encoder.toByteArray();
    for (int nodeId : router == null ? receiverIds : List.of(receiverIds.get(pageIndex))) {
      sender.sendPage(nodeId, page.getRowCount(), payload);
    }
    page.clear();
    pageBytes[pageIndex] = 0;
  }
}
