package io.lepanto.storage.table;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.segment.ValueReference;
import io.lepanto.storage.segment.ZoneMap;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The row versions of one slice of a {@link Memtable}, in order of arrival. A row is consecutive
 * words of a page, so adding it touches few cache lines and creates no object. A full page is never
 * reallocated, so a young collection copies only the recent ones.
 *
 * <p>One thread writes while others read without locks. The writer fills a row before it publishes
 * the row count, and replaces full arrays with larger copies. Only deletion timestamps and bounds
 * change afterwards, and a reader that depends on such a change is created after it.
 */
final class MemtableSlice {
  private static final int INITIAL_CAPACITY = 4;
  private static final int PAGE_ROWS = 256;
  private static final int OBJECT_OVERHEAD_BYTES = 48;
  private static final int DECIMAL_BYTES = 112;

  /** The timestamps, version link and index entry of a row, with the arrays' spare capacity. */
  private static final int ROW_OVERHEAD_BYTES = 56;

  private static final int COLUMN_BYTES = 12;

  /** The word of a value that is in {@code objects}. Any other string's is a range in the arena. */
  private static final long OBJECT_WORD = Long.MAX_VALUE;

  /** Set in the range of a byte string that is an encoded {@link ValueReference}. */
  private static final long REFERENCE_FLAG = Long.MIN_VALUE;

  private final List<ColumnSchema> columns;

  // A row has a word for each column, and then these two.
  private final int commitSlot;
  private final int deleteSlot;
  private final int rowWords;

  private final KeyIndex index = new KeyIndex();
  private final ByteArena strings = new ByteArena();
  private final BinaryWriter referenceWriter = new BinaryWriter(0);

  /** The minimum and the maximum of each column, adjacent. */
  private final long[] bounds;

  private final int[] nullCounts;
  private final boolean[] hasReferences;
  private final AtomicInteger rowCount = new AtomicInteger();
  private long maximumTimestamp = Long.MIN_VALUE;
  private volatile Page[] pages = {Page.EMPTY};
  private volatile int[] previousVersions = new int[0];
  private volatile int deletedCount;

  // The row that is being added.
  private Page lastPage = Page.EMPTY;
  private int firstWord;
  private long addedBytes;

  /**
   * {@code nulls} and {@code objects} are indexed like {@code words}. Only decimals and wide values
   * are objects, and that array is empty until the first one.
   */
  private record Page(long[] words, boolean[] nulls, @Nullable Object[] objects) {
    static final Page EMPTY = new Page(new long[0], new boolean[0], new Object[0]);

    Page resize(int wordCount, boolean hasObjects) {
      return new Page(
          Arrays.copyOf(words, wordCount),
          Arrays.copyOf(nulls, wordCount),
          Arrays.copyOf(objects, hasObjects ? wordCount : 0));
    }
  }

  MemtableSlice(TableSchema schema) {
    columns = schema.columns();
    commitSlot = columns.size();
    deleteSlot = commitSlot + 1;
    rowWords = deleteSlot + 1;
    bounds = new long[2 * columns.size()];
    Arrays.setAll(bounds, slot -> slot % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
    nullCounts = new int[columns.size()];
    hasReferences = new boolean[columns.size()];
  }

  /** Starts a row. The caller then sets every column once, and calls {@link #finishRow}. */
  void beginRow() {
    int row = rowCount.getPlain();
    firstWord = getSlot(row, 0);
    if (row == previousVersions.length) {
      previousVersions = Arrays.copyOf(previousVersions, Math.max(INITIAL_CAPACITY, row + row / 2));
    }
    if (row > 0 && firstWord == 0) {
      publishLastPage(Page.EMPTY.resize(PAGE_ROWS * rowWords, false));
    } else if (firstWord == lastPage.words().length) {
      // Only the first page starts small, because most slices of most tables hold few rows.
      int capacity = Math.max(INITIAL_CAPACITY, 2 * row);
      publishLastPage(lastPage.resize(capacity * rowWords, lastPage.objects().length > 0));
    }
    addedBytes = ROW_OVERHEAD_BYTES + (long) COLUMN_BYTES * columns.size();
  }

  void setValue(int column, @Nullable Object value) {
    switch (value) {
      case null -> {
        nullCounts[column]++;
        lastPage.nulls()[firstWord + column] = true;
      }
      case Long number -> setLong(column, number);
      case ByteString string when string.getLength() <= ValueReference.MAX_INLINE_BYTES ->
          setBytes(column, string.getBytes(), 0, string.getLength());
      case ByteString string ->
          setObject(column, string, OBJECT_OVERHEAD_BYTES + string.getLength());
      default -> setObject(column, value, DECIMAL_BYTES);
    }
  }

  void setLong(int column, long value) {
    lastPage.words()[firstWord + column] = value;
    bounds[2 * column] = Math.min(bounds[2 * column], value);
    bounds[2 * column + 1] = Math.max(bounds[2 * column + 1], value);
  }

  /** Sets a column to a copy of {@code source[offset, offset + length)}. */
  void setBytes(int column, byte[] source, int offset, int length) {
    if (length > ValueReference.MAX_INLINE_BYTES) {
      setValue(column, ByteString.copyOf(source, offset, length));
    } else {
      lastPage.words()[firstWord + column] = strings.appendBytes(source, offset, length);
      addedBytes += length + length / 4;
    }
  }

  void setReference(int column, ValueReference reference) {
    referenceWriter.clear();
    reference.write(referenceWriter);
    setBytes(column, referenceWriter.getBuffer(), 0, referenceWriter.getSize());
    lastPage.words()[firstWord + column] |= REFERENCE_FLAG;
    hasReferences[column] = true;
  }

  /** Publishes the row as the newest version of {@code key}, and returns its heap bytes. */
  long finishRow(ByteString key, long timestamp) {
    int row = rowCount.getPlain();
    lastPage.words()[firstWord + commitSlot] = timestamp;
    lastPage.words()[firstWord + deleteSlot] = GroupDeletes.NEVER;
    maximumTimestamp = Math.max(maximumTimestamp, timestamp);
    index.putRow(key, row, previousVersions);
    rowCount.setRelease(row + 1);
    return addedBytes + key.getLength();
  }

  /** Deletes the newest version of {@code key}; returns false if it has no version here. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  boolean deleteRow(ByteString key, long timestamp) {
    int row = index.findRow(key);
    if (row != KeyIndex.NO_ROW && getDeleteTimestamp(row) == GroupDeletes.NEVER) {
      getPage(row).words()[getSlot(row, deleteSlot)] = timestamp;
      deletedCount++;
    }
    return row != KeyIndex.NO_ROW;
  }

  KeyIndex getIndex() {
    return index;
  }

  int getPreviousVersion(int row) {
    return previousVersions[row];
  }

  /** Returns {@code newestRow} or the newest earlier version that is not after the timestamp. */
  int findVersionAt(int newestRow, long timestamp) {
    int row = newestRow;
    while (row != KeyIndex.NO_ROW && getWord(row, commitSlot) > timestamp) {
      row = getPreviousVersion(row);
    }
    return row;
  }

  int getRowCount() {
    return rowCount.get();
  }

  int getDeletedCount() {
    return deletedCount;
  }

  long getMaximumTimestamp() {
    return maximumTimestamp;
  }

  long getDeleteTimestamp(int row) {
    return getWord(row, deleteSlot);
  }

  GroupDeletes collectDeletes() {
    if (deletedCount == 0) {
      return GroupDeletes.NONE;
    }
    int[] rows = new int[getRowCount()];
    long[] timestamps = new long[rows.length];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      long timestamp = getDeleteTimestamp(row);
      if (timestamp != GroupDeletes.NEVER) {
        rows[count] = row;
        timestamps[count++] = timestamp;
      }
    }
    return GroupDeletes.copyOf(rows, timestamps, count);
  }

  ZoneMap getZoneMap(int column) {
    long minimum = bounds[2 * column];
    long maximum = bounds[2 * column + 1];
    return minimum <= maximum
        ? new ZoneMap(minimum, maximum, nullCounts[column], true)
        : new ZoneMap(null, null, nullCounts[column], !isLong(column));
  }

  void readTimestamps(RowSelection rows, LongVector output) {
    copyWords(commitSlot, rows, output);
  }

  boolean hasReferences(int column) {
    return hasReferences[column];
  }

  /** Returns whether a value of a column of byte strings is a reference. */
  boolean isReference(int column, int row) {
    return (getWord(row, column) & REFERENCE_FLAG) != 0;
  }

  /** Reads rows of a column. A value that is in the log yields its encoded reference. */
  void readColumn(int column, RowSelection rows, ColumnVector output) {
    if (output instanceof LongVector longs) {
      copyWords(column, rows, longs);
      if (nullCounts[column] > 0) {
        boolean[] nulls = output.getWritableNulls();
        for (int position = 0; position < rows.getCount(); position++) {
          int row = rows.getRow(position);
          nulls[position] = getPage(row).nulls()[getSlot(row, column)];
        }
      }
      return;
    }
    output.reset(rows.getCount());
    for (int position = 0; position < rows.getCount(); position++) {
      Page page = getPage(rows.getRow(position));
      int slot = getSlot(rows.getRow(position), column);
      long range = page.words()[slot] & ~REFERENCE_FLAG;
      if (page.nulls()[slot]) {
        output.setNull(position);
      } else if (range == OBJECT_WORD) {
        output.setValue(position, page.objects()[slot]);
      } else {
        ((BytesVector) output)
            .setBytes(
                position,
                strings.getBytes(),
                ByteArena.getOffset(range),
                ByteArena.getLength(range));
      }
    }
  }

  /** Returns one scalar, or the {@link ValueReference} of a value that is in the log. */
  @Nullable Object getValue(int column, int row) {
    Page page = getPage(row);
    int slot = getSlot(row, column);
    long word = page.words()[slot];
    if (page.nulls()[slot]) {
      return null;
    } else if (isLong(column)) {
      return word;
    } else if (word == OBJECT_WORD) {
      return page.objects()[slot];
    }
    ByteString string = strings.copyRange(word & ~REFERENCE_FLAG);
    return (word & REFERENCE_FLAG) == 0
        ? string
        : ValueReference.read(new BinaryReader(string.getBytes()));
  }

  private void setObject(int column, Object value, int byteCount) {
    if (lastPage.objects().length == 0) {
      publishLastPage(lastPage.resize(lastPage.words().length, true));
    }
    lastPage.words()[firstWord + column] = OBJECT_WORD;
    lastPage.objects()[firstWord + column] = value;
    addedBytes += byteCount + (long) Integer.BYTES * rowWords;
  }

  private void copyWords(int slot, RowSelection rows, LongVector output) {
    output.reset(rows.getCount());

    long[] values = output.getValues();
    for (int position = 0; position < rows.getCount(); position++) {
      values[position] = getWord(rows.getRow(position), slot);
    }
  }

  private boolean isLong(int column) {
    return columns.get(column).representation() == Representation.LONG;
  }

  private Page getPage(int row) {
    return pages[row / PAGE_ROWS];
  }

  private int getSlot(int row, int column) {
    return row % PAGE_ROWS * rowWords + column;
  }

  private long getWord(int row, int column) {
    return getPage(row).words()[getSlot(row, column)];
  }

  /** Makes {@code page} the one of the row that is being added. */
  private void publishLastPage(Page page) {
    int pageIndex = rowCount.getPlain() / PAGE_ROWS;
    Page[] copy = Arrays.copyOf(pages, pageIndex + 1);
    copy[pageIndex] = page;
    lastPage = page;
    pages = copy;
  }
}
