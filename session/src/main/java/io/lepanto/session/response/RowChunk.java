package io.lepanto.session.response;

/**
 * Encoded result rows. Row {@code i} is the payload of one protocol message, and occupies {@code
 * bytes[offsets[i], offsets[i + 1])}; the chunk holds the rows {@code [fromRow, toRow)}.
 */
public record RowChunk(byte[] bytes, int[] offsets, int fromRow, int toRow) {
  private static final int MIN_LARGE_BYTES = 32 << 10;

  /** Returns whether the chunk counts toward the node's memory for as long as it is reachable. */
  public boolean isLarge() {
    return bytes.length >= MIN_LARGE_BYTES;
  }

  public int getRowCount() {
    return toRow - fromRow;
  }

  public int getByteCount() {
    return offsets[toRow] - offsets[fromRow];
  }

  public RowChunk takeRows(int rowCount) {
    return new RowChunk(bytes, offsets, fromRow, fromRow + rowCount);
  }

  public RowChunk skipRows(int rowCount) {
    return new RowChunk(bytes, offsets, fromRow + rowCount, toRow);
  }
}
