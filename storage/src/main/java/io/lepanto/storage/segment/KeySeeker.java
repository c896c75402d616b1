package io.lepanto.storage.segment;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.KeyFilter;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.Block;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows of a segment by key: through the group bounds and page keys in memory, the group's key
 * filter, and a binary search of one decoded page. It is part of a {@link SegmentReader}.
 */
public final class KeySeeker {
  /** Receives rows in the order of their range. */
  @FunctionalInterface
  public interface RangeVisitor {
    /** Returns whether to continue. It may read other columns of the same group. */
    boolean visitRow(ByteString key, int groupIndex, int row);
  }

  /** Receives the rows that have one of the probed keys. */
  @FunctionalInterface
  public interface MatchVisitor {
    /** It may read other columns of the same group. */
    void visitMatch(int keyIndex, int groupIndex, int row);
  }

  private static final int NO_PAGE = -1;

  /** A search for one key costs about as much as merging this many rows. */
  private static final int MERGED_ROWS_PER_SEARCH = 128;

  /** The keys that must pass a filter before their share predicts that of the others. */
  private static final int MIN_SAMPLE_COUNT = 4;

  private final SegmentReader reader;
  private final RowSelection pageRows = new RowSelection();
  private final int[] singleRow = new int[1];
  private final BytesVector rowKey = new BytesVector();
  private final BytesVector groupKeys = new BytesVector();
  private final Map<List<Representation>, RowBatch> keyBatches = new HashMap<>();
  private RowBatch keyColumns = RowBatch.create(List.of());
  private @Nullable RowGroup loadedGroup;
  private int loadedPage = NO_PAGE;
  private @Nullable Probe probe;

  /**
   * What the searches for one range share. A key of its slice above {@code highWord} is past it.
   */
  private record Probe(KeyRange range, long tableId, @Nullable Long filterHash, long highWord) {}

  KeySeeker(SegmentReader reader) {
    this.reader = reader;
  }

  void forgetPage() {
    loadedPage = NO_PAGE;
  }

  public void visitRange(Segment segment, KeyRange range, RangeVisitor visitor) {
    Probe current = prepareProbe(segment, range);
    if (range.isDescending()) {
      visitDescending(segment, current, visitor);
      return;
    }
    int endGroup = segment.getFirstGroup(range.getSlice() + 1);
    for (int groupIndex = segment.findGroup(range.low()); groupIndex < endGroup; groupIndex++) {
      byte[] filter = current.filterHash() == null ? null : segment.findCachedFilter(groupIndex);
      if (filter != null
          && segment.getLastKeyWord(groupIndex) > current.highWord()
          && !KeyFilter.mayContainHash(
              filter, filter.length, requireNonNull(current.filterHash()))) {
        return;
      }
      RowGroup group = segment.getGroup(groupIndex);
      if (group.getFirstKey().compareTo(range.high()) >= 0) {
        return;
      }
      if (current.filterHash() != null
          && !mayContainHash(segment, groupIndex, current.filterHash())) {
        continue;
      }
      for (int row = seekRow(segment, groupIndex, range.low()); row < group.rowCount(); row++) {
        ByteString key = KeyEncoder.copyKey(encodeKey(segment, groupIndex, row), 0);
        if (key.compareTo(range.high()) >= 0 || !visitor.visitRow(key, groupIndex, row)) {
          return;
        }
      }
    }
  }

  private void visitDescending(Segment segment, Probe current, RangeVisitor visitor) {
    KeyRange range = current.range();
    int firstGroup = segment.findGroup(range.low());
    int endGroup =
        KeyEncoder.findFirst(
            firstGroup,
            segment.getFirstGroup(range.getSlice() + 1),
            index -> segment.getGroup(index).getFirstKey().compareTo(range.high()) >= 0);
    for (int groupIndex = endGroup - 1; groupIndex >= firstGroup; groupIndex--) {
      if (current.filterHash() != null
          && !mayContainHash(segment, groupIndex, current.filterHash())) {
        continue;
      }
      for (int row = seekRow(segment, groupIndex, range.high()) - 1; row >= 0; row--) {
        ByteString key = KeyEncoder.copyKey(encodeKey(segment, groupIndex, row), 0);
        if (key.compareTo(range.low()) < 0 || !visitor.visitRow(key, groupIndex, row)) {
          return;
        }
      }
    }
  }

  public boolean containsKey(Segment segment, KeyRange range) {
    AtomicBoolean isFound = new AtomicBoolean();
    visitRange(segment, range, (_, _, _) -> isFound.getAndSet(true));
    return isFound.get();
  }

  /**
   * Visits the rows that have one of {@code keys}, which ascend within one slice. Of equal keys, it
   * may report only the first.
   */
  public void matchKeys(Segment segment, BytesVector keys, MatchVisitor visitor) {
    ByteString firstKey = KeyEncoder.copyKey(keys, 0);
    int endGroup = segment.getFirstGroup(firstKey.getBytes()[0] + 1);
    for (int groupIndex = segment.findGroup(firstKey); groupIndex < endGroup; groupIndex++) {
      RowGroup group = segment.getGroup(groupIndex);
      int from =
          KeyEncoder.findFirst(
              0,
              keys.getSize(),
              index -> KeyEncoder.compareKeys(keys, index, group.getFirstKey()) >= 0);
      if (from == keys.getSize()) {
        return;
      }
      int to =
          KeyEncoder.findFirst(
              from,
              keys.getSize(),
              index -> KeyEncoder.compareKeys(keys, index, group.lastKey()) > 0);
      matchInGroup(segment, groupIndex, keys, from, to, visitor);
    }
  }

  private void matchInGroup(
      Segment segment, int groupIndex, BytesVector keys, int from, int to, MatchVisitor visitor) {
    int rowCount = segment.getGroup(groupIndex).rowCount();
    int searchCount = 0;
    for (int keyIndex = from; keyIndex < to; keyIndex++) {
      long filterHash = segment.getKeyEncoder().computeFilterHash(keys, keyIndex);
      if (!mayContainHash(segment, groupIndex, filterHash)) {
        continue;
      }
      long expectedSearchCount = (long) ++searchCount * (to - keyIndex) / (keyIndex - from + 1);
      if (searchCount >= MIN_SAMPLE_COUNT
          && expectedSearchCount * MERGED_ROWS_PER_SEARCH >= rowCount) {
        mergeWithGroup(segment, groupIndex, keys, keyIndex, to, visitor);
        return;
      }
      ByteString key = KeyEncoder.copyKey(keys, keyIndex);
      int row = seekRow(segment, groupIndex, key);
      while (row < rowCount && compareRow(segment, groupIndex, row, key) == 0) {
        visitor.visitMatch(keyIndex, groupIndex, row++);
      }
    }
  }

  private void mergeWithGroup(
      Segment segment, int groupIndex, BytesVector keys, int from, int to, MatchVisitor visitor) {
    reader.readKeys(segment, groupIndex, groupKeys);
    int rowCount = groupKeys.getSize();
    for (int keyIndex = from, row = 0; keyIndex < to && row < rowCount; ) {
      int order = KeyEncoder.compareWithinSlice(groupKeys, row, keys, keyIndex);
      if (order == 0) {
        visitor.visitMatch(keyIndex, groupIndex, row);
      }
      row += order <= 0 ? 1 : 0;
      keyIndex += order > 0 ? 1 : 0;
    }
  }

  @SuppressWarnings("ReferenceEquality") // One read passes the same range to each segment.
  private Probe prepareProbe(Segment segment, KeyRange range) {
    long tableId = segment.getSchema().tableId();
    Probe current = probe;
    if (current == null || current.range() != range || current.tableId() != tableId) {
      current =
          new Probe(
              range,
              tableId,
              segment.getKeyEncoder().findFilterHash(range),
              range.endsInSlice() ? Segment.computeKeyWord(range.high()) : Long.MAX_VALUE);
      probe = current;
    }
    return current;
  }

  private boolean mayContainHash(Segment segment, int groupIndex, long hash) {
    Block[] blocks = segment.getGroup(groupIndex).blocks();
    int slot = blocks.length - 1;
    byte[] filter = reader.loadBlock(segment, groupIndex, slot);
    return KeyFilter.mayContainHash(filter, blocks[slot].length(), hash);
  }

  /** Returns the first row of a group whose key is not below {@code key}, or the row count. */
  private int seekRow(Segment segment, int groupIndex, ByteString key) {
    RowGroup group = segment.getGroup(groupIndex);
    ByteString[] pageKeys = group.pageKeys();
    int nextPage =
        KeyEncoder.findFirst(0, pageKeys.length, page -> pageKeys[page].compareTo(key) >= 0);
    if (nextPage == 0) {
      return 0;
    }
    return KeyEncoder.findFirst(
        (nextPage - 1) * ColumnBlock.PAGE_ROWS,
        Math.min(group.rowCount(), nextPage * ColumnBlock.PAGE_ROWS),
        row -> compareRow(segment, groupIndex, row, key) >= 0);
  }

  private int compareRow(Segment segment, int groupIndex, int row, ByteString key) {
    return KeyEncoder.compareKeys(encodeKey(segment, groupIndex, row), 0, key);
  }

  /** Returns a vector whose only value is the key of {@code row}. */
  @SuppressWarnings("ReferenceEquality") // A group is identified by its one instance.
  private BytesVector encodeKey(Segment segment, int groupIndex, int row) {
    RowGroup group = segment.getGroup(groupIndex);
    KeyEncoder encoder = segment.getKeyEncoder();
    if (reader.isPointRead() && encoder.getRepresentations().contains(Representation.BYTES)) {
      // A binary search then loads a few chunks of a page's strings instead of all of them.
      loadedPage = NO_PAGE;
      keyColumns = keyBatches.computeIfAbsent(encoder.getRepresentations(), RowBatch::create);
      singleRow[0] = row;
      pageRows.selectRows(singleRow, 1);
      reader.readKeyColumns(segment, groupIndex, pageRows, keyColumns);
      rowKey.clear();
      encoder.appendKey(group.getSlice(), keyColumns, 0, rowKey);
      return rowKey;
    }
    int page = row / ColumnBlock.PAGE_ROWS;
    int firstRow = page * ColumnBlock.PAGE_ROWS;
    if (group != loadedGroup || page != loadedPage) {
      loadedPage = NO_PAGE; // A cold block may abandon the read halfway.
      keyColumns = keyBatches.computeIfAbsent(encoder.getRepresentations(), RowBatch::create);
      pageRows.selectRange(firstRow, Math.min(ColumnBlock.PAGE_ROWS, group.rowCount() - firstRow));
      reader.readKeyColumns(segment, groupIndex, pageRows, keyColumns);
      loadedGroup = group;
      loadedPage = page;
    }
    rowKey.clear();
    encoder.appendKey(group.getSlice(), keyColumns, row - firstRow, rowKey);
    return rowKey;
  }
}
