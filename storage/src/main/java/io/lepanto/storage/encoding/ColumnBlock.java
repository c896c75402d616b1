package io.lepanto.storage.encoding;

/**
 * The layout of one column of a row group. Every column is a sequence of longs in pages: the values
 * themselves, unscaled decimals, or codes into a table of byte strings.
 *
 * <pre>
 * block   = kind:u8 parameter:i32 entry* page* strings? padding
 * entry   = minimum:i64 maximum:i64 pageOffset:i32 nullCount:i32     one for each page
 * page    = bitmap? sequence                 the bitmap of NULLs is present if nullCount &gt; 0
 * strings = boundary:i32* bytes              string i lies between boundaries i and i + 1
 * </pre>
 *
 * {@code parameter} is the scale of decimals, or the offset of {@code strings}. The sign bit of a
 * string's upper boundary marks it as a reference to a value that is stored elsewhere.
 */
public final class ColumnBlock {
  public static final int PAGE_ROWS = 1024;

  static final int PAGE_MASK = PAGE_ROWS - 1;
  static final int LONGS = 0;
  static final int STRINGS = 1;
  static final int STRINGS_WITH_REFERENCES = 2;
  static final int HEADER_BYTES = 1 + Integer.BYTES;
  static final int ENTRY_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  private ColumnBlock() {}

  /** Returns the smallest long of a page, or {@link Long#MAX_VALUE} if all are NULL. */
  public static long getMinimum(byte[] block, int page) {
    return LittleEndian.getLong(block, getEntryOffset(page));
  }

  /** Returns the largest long of a page, or {@link Long#MIN_VALUE} if all are NULL. */
  public static long getMaximum(byte[] block, int page) {
    return LittleEndian.getLong(block, getEntryOffset(page) + Long.BYTES);
  }

  public static int getNullCount(byte[] block, int page) {
    return LittleEndian.getInt(block, getEntryOffset(page) + 2 * Long.BYTES + Integer.BYTES);
  }

  /** Returns whether there are {@code rows}, and their pages have one long and no NULL. */
  public static boolean isConstant(byte[] block, RowSelection rows) {
    if (rows.getCount() == 0) {
      return false;
    }
    int firstPage = rows.getRow(0) / PAGE_ROWS;
    long value = getMinimum(block, firstPage);
    for (int page = rows.getRow(rows.getCount() - 1) / PAGE_ROWS; page >= firstPage; page--) {
      if (getMaximum(block, page) != value
          || getMinimum(block, page) != value
          || getNullCount(block, page) > 0) {
        return false;
      }
    }
    return true;
  }

  public static boolean hasReferences(byte[] block) {
    return block[0] == STRINGS_WITH_REFERENCES;
  }

  public static boolean hasStrings(byte[] block) {
    return block[0] != LONGS;
  }

  /** Returns the offset of the boundary at which the string numbered {@code code} starts. */
  public static int getBoundaryOffset(byte[] block, int code) {
    return LittleEndian.getInt(block, 1) + code * Integer.BYTES;
  }

  /** Returns the offset at which the string numbered {@code code} starts. */
  public static int getBoundary(byte[] block, int code) {
    return LittleEndian.getInt(block, getBoundaryOffset(block, code)) & Integer.MAX_VALUE;
  }

  public static int getPageOffset(byte[] block, int page) {
    return LittleEndian.getInt(block, getEntryOffset(page) + 2 * Long.BYTES);
  }

  static int getEntryOffset(int page) {
    return HEADER_BYTES + page * ENTRY_BYTES;
  }
}
