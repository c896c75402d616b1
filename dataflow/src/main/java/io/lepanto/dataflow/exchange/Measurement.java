package io.lepanto.dataflow.exchange;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The size of rows that are buffered on all nodes. Rows that are few enough travel with it, so that
 * their broadcast needs no further message.
 *
 * @param byteCount the size in memory
 * @param largestShareBytes the bytes on the node that has most
 * @param sums the totals of further values that the nodes supplied
 * @param pages all rows, encoded, or null if they are too many
 */
public record Measurement(
    long rowCount,
    long byteCount,
    long largestShareBytes,
    long[] sums,
    @Nullable List<byte[]> pages) {
  /** An inner node of the tree sends this much to each child: 8 ms at 1 Gbit/s for 16. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  /** How far a node's share may exceed the mean of a full measurement and still travel with it. */
  private static final int SHARE_TOLERANCE = 4;

  /** Integers shrink to about this fraction when encoded, so more is not worth encoding. */
  private static final int EXPECTED_COMPRESSION = 2;

  /** Measures one node's share, and includes its rows if {@code mayInline} and they are few. */
  static Measurement measureShare(RowBuffer rows, long[] values, boolean mayInline, int nodeCount) {
    long byteCount = rows.getSizeInBytes();
    long shareLimit = Math.min(MAX_INLINE_BYTES, SHARE_TOLERANCE * MAX_INLINE_BYTES / nodeCount);
    List<byte[]> pages = null;
    if (mayInline && byteCount + rows.getRowCount() <= EXPECTED_COMPRESSION * shareLimit) {
      List<byte[]> encodedPages = new ArrayList<>();
      rows.replayInOrder(
          new BatchSink(
              batch -> {
                BinaryWriter encoder = new BinaryWriter();
                batch.write(encoder);
                encodedPages.add(encoder.toByteArray());
              }));
      pages = encodedPages;
    }
    return new Measurement(rows.getRowCount(), byteCount, byteCount, values, pages);
  }

  static Measurement combine(List<Measurement> parts) {
    boolean isInline =
        parts.stream().allMatch(Measurement::hasRows)
            && parts.stream().mapToLong(Measurement::countInlineBytes).sum() <= MAX_INLINE_BYTES;
    return new Measurement(
        parts.stream().mapToLong(Measurement::rowCount).sum(),
        parts.stream().mapToLong(Measurement::byteCount).sum(),
        parts.stream().mapToLong(Measurement::largestShareBytes).max().orElseThrow(),
        Exchange.addArrays(parts.stream().map(Measurement::sums).toList()),
        isInline
            ? parts.stream().flatMap(part -> Objects.requireNonNull(part.pages).stream()).toList()
            : null);
  }

  /** Returns whether all rows have come with this measurement. */
  public boolean hasRows() {
    return pages != null;
  }

  long countInlineBytes() {
    return pages == null ? 0 : pages.stream().mapToLong(page -> page.length).sum();
  }

  /** Returns the rows of a measurement that has them. */
  RowSource readRows(List<Representation> representations) {
    return consumers -> {
      BatchConsumer consumer = consumers.get();
      RowBatch batch = RowBatch.create(representations);
      for (byte[] page : Objects.requireNonNull(pages)) {
        batch.read(new BinaryReader(page));
        consumer.accept(batch);
      }
      consumer.finish();
    };
  }
}
