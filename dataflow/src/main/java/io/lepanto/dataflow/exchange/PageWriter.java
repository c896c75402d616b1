package io.lepanto.dataflow.exchange;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.compression.PageCodec;
import io.lepanto.operator.BatchConsumer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One driver's side of an exchange: it collects rows into one page for each destination. */
final class PageWriter implements BatchConsumer {
  private static final int MAX_PAGE_BYTES = 128 << 10;

  /** Where the pages of an exchange go; one of its ends is null if no destination needs it. */
  record Targets(
      List<Integer> nodeIds,
      int localNodeId,
      @Nullable ExchangeSender sender,
      @Nullable ExchangeReceiver localReceiver) {}

  private final Targets targets;
  private final int[] nodeIds;
  private final @Nullable RowRouter router;
  private final List<Representation> representations;
  private final @Nullable RowBatch[] pages;
  private final long[] pageBytes;
  private final long maxPageBytes;
  private final QueryChannels channels;
  private final PageCodec codec = new PageCodec();

  /** The size in memory that encodes to about one chunk, or less. */
  private long targetPageBytes;

  /**
   * Creates a writer that sends each row where {@code router} says, or else to every destination.
   *
   * @param bufferBytes the bytes of unfinished pages, over all destinations
   */
  PageWriter(
      Targets targets,
      @Nullable RowRouter router,
      List<Representation> representations,
      long bufferBytes,
      QueryChannels channels) {
    this.targets = targets;
    this.router = router;
    this.representations = representations;
    nodeIds = targets.nodeIds().stream().mapToInt(Integer::intValue).toArray();
    pages = new RowBatch[router == null ? 1 : nodeIds.length];
    pageBytes = new long[pages.length];
    this.channels = channels;
    maxPageBytes = Math.clamp(bufferBytes / pages.length, 1, MAX_PAGE_BYTES);
    targetPageBytes =
        targets.sender() == null ? maxPageBytes : Math.min(maxPageBytes, channels.getChunkBytes());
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
      int nodeId = nodeIds[pageIndex];
      appendRows(pageIndex, batch, router.getStart(nodeId), router.getRowCount(nodeId), rowBytes);
    }
  }

  @Override
  public void finish() {
    for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
      RowBatch page = pages[pageIndex];
      if (page != null && page.getRowCount() > 0) {
        flushPage(pageIndex, page);
      }
    }
  }

  private void appendRows(int pageIndex, RowBatch batch, int start, int count, long rowBytes) {
    int end = start + count;
    while (start < end) {
      RowBatch page = pages[pageIndex];
      if (page == null) {
        page = RowBatch.create(representations);
        pages[pageIndex] = page;
      }
      long freeRows = Math.max(0, targetPageBytes - pageBytes[pageIndex]) / rowBytes + 1;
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
        flushPage(pageIndex, page);
      }
    }
  }

  private void flushPage(int pageIndex, RowBatch page) {
    int endIndex = router == null ? nodeIds.length : pageIndex + 1;
    boolean isLocal = false;
    byte[] bytes = null;
    for (int index = pageIndex; index < endIndex; index++) {
      if (nodeIds[index] == targets.localNodeId()) {
        isLocal = true;
      } else {
        bytes = bytes == null ? encodePage(page) : bytes;
        Objects.requireNonNull(targets.sender())
            .addPages(nodeIds[index], page.getRowCount(), List.of(bytes));
      }
    }
    pageBytes[pageIndex] = 0;
    if (isLocal) {
      pages[pageIndex] = Objects.requireNonNull(targets.localReceiver()).addLocalPage(page);
    } else {
      page.clear();
    }
  }

  private byte[] encodePage(RowBatch page) {
    byte[] bytes =
        channels.compressesPages()
            ? codec.encodeCompressed(page, router == null ? new int[0] : router.getKeyColumns())
            : codec.encodePlain(page);
    long sizeInMemory = page.getSizeInBytes() + page.getRowCount();
    targetPageBytes =
        Math.clamp(channels.getChunkBytes() * sizeInMemory / bytes.length, 1, maxPageBytes);
    return bytes;
  }
}
