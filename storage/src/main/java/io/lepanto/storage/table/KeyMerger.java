package io.lepanto.storage.table;

import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.RowGroup;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentReader;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the keys of several segments as one ascending sequence, a page of each at a time. */
final class KeyMerger {
  private static final int BATCH_KEY_COUNT = 2 * RowGroup.MAX_ROW_COUNT;
  private static final int BATCH_BYTES = 1 << 20;

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>((left, right) -> left.compareKey(left.position, right));
  private final Predicate<KeyRange> isRangeNeeded;

  /** The row groups whose range of keys fails {@code isRangeNeeded} are skipped. Blocks. */
  KeyMerger(List<Segment> segments, Predicate<KeyRange> isRangeNeeded, BlockAccess access) {
    this.isRangeNeeded = isRangeNeeded;
    segments.forEach(segment -> enqueueCursor(new Cursor(segment, access)));
  }

  /**
   * Replaces {@code batch} with the next keys of one slice, or returns false at the end. Blocks.
   */
  boolean readBatch(BytesVector batch) {
    batch.clear();
    int slice = cursors.isEmpty() ? 0 : cursors.element().getSlice();
    long byteCount = 0;
    while (!cursors.isEmpty()
        && cursors.element().getSlice() == slice
        && batch.getSize() < BATCH_KEY_COUNT
        && byteCount < BATCH_BYTES) {
      Cursor smallest = cursors.remove();
      byteCount += smallest.transferKeys(cursors.peek(), batch);
      enqueueCursor(smallest);
    }
    return batch.getSize() > 0;
  }

  private void enqueueCursor(Cursor cursor) {
    if (cursor.advance()) {
      cursors.add(cursor);
    }
  }

  /** Holds only the first key of a row group until it is its turn, so most cursors are small. */
  private final class Cursor {
    private final Segment segment;
    private final BlockAccess access;
    private BytesVector keys = new BytesVector();
    private @Nullable PageReader pages;
    private int group = -1;
    private int position;

    Cursor(Segment segment, BlockAccess access) {
      this.segment = segment;
      this.access = access;
    }

    int getSlice() {
      return keys.getData()[keys.getStarts()[position]];
    }

    int compareKey(int index, Cursor other) {
      return keys.compareValues(index, other.keys, other.position);
    }

    /** Appends the keys of this page up to that of {@code limit}; returns about their bytes. */
    long transferKeys(@Nullable Cursor limit, BytesVector batch) {
      if (pages == null) {
        pages = new PageReader(segment, group, access);
        pages.readPage(keys);
      }
      int end = keys.getSize();
      if (limit != null && compareKey(end - 1, limit) > 0) {
        end = position + 1;
        while (compareKey(end, limit) <= 0) {
          end++;
        }
      }
      batch.appendRange(keys, position, end - position);
      long byteCount = (long) keys.getLengths()[position] * (end - position);
      position = end;
      return byteCount;
    }

    /** Makes a key current, or returns false at the end of the segment. */
    boolean advance() {
      if (position < keys.getSize()) {
        return true;
      }
      position = 0;
      if (pages != null && pages.readPage(keys)) {
        return true;
      }
      pages = null;
      while (++group < segment.getFooter().groups().size()) {
        KeyRange range = segment.getGroup(group).getKeyRange();
        if (isRangeNeeded.test(range)) {
          keys = new BytesVector();
          keys.appendBytes(range.low().getBytes(), 0, range.low().getLength());
          return true;
        }
      }
      return false;
    }
  }

  /** Decodes the keys of one row group. */
  private static final class PageReader {
    private final Segment segment;
    private final int group;
    private final SegmentReader reader;
    private final RowBatch keyColumns;
    private final RowSelection rows = new RowSelection();
    private int nextRow;

    PageReader(Segment segment, int group, BlockAccess access) {
      this.segment = segment;
      this.group = group;
      reader = new SegmentReader(access);
      keyColumns = segment.getKeyEncoder().createKeyBatch();
    }

    boolean readPage(BytesVector keys) {
      int count = Math.min(ColumnBlock.PAGE_ROWS, segment.getGroup(group).rowCount() - nextRow);
      if (count > 0) {
        rows.selectRange(nextRow, count);
        reader.readKeyColumns(segment, group, rows, keyColumns);
        segment.getKeyEncoder().encodeKeys(segment.getGroup(group).getSlice(), keyColumns, keys);
        nextRow += count;
      }
      return count > 0;
    }
  }
}
