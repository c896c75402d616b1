package io.lepanto.storage.encoding;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Encodes column vectors as {@link ColumnBlock}s. It belongs to one thread. */
public final class ColumnEncoder {
  private final PageEncoder pageEncoder = new PageEncoder();
  private final long[] page = new long[ColumnBlock.PAGE_ROWS];
  private final LongVector codes = new LongVector();
  private final BytesVector serializedDecimals = new BytesVector();

  /**
   * Appends the block of {@code column} to {@code writer}.
   *
   * @param isReference for byte strings, which of them refer to values stored elsewhere; or null
   */
  public void encodeColumn(
      BinaryWriter writer, ColumnVector column, boolean @Nullable [] isReference) {
    switch (column) {
      case LongVector longs -> writePages(writer, longs.getValues(), longs, 0);
      case DecimalVector decimals when decimals.isCompact() ->
          writePages(writer, decimals.getUnscaledValues(), decimals, decimals.getScale());
      case DecimalVector decimals -> writeStrings(writer, serializeDecimals(decimals), null);
      case BytesVector strings -> writeStrings(writer, strings, isReference);
    }
    writer.writeLong(0); // See BitPacking.PADDING_BYTES.
  }

  private void writePages(BinaryWriter writer, long[] values, ColumnVector column, int parameter) {
    int pageCount = Math.ceilDiv(column.getSize(), ColumnBlock.PAGE_ROWS);
    int blockStart = writer.getSize();
    writer.writeByte(ColumnBlock.LONGS);
    writer.writeInt(parameter);
    writer.reserveBytes(pageCount * ColumnBlock.ENTRY_BYTES);
    boolean[] nulls = column.getNulls();
    for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
      int start = pageIndex * ColumnBlock.PAGE_ROWS;
      int count = Math.min(ColumnBlock.PAGE_ROWS, column.getSize() - start);
      System.arraycopy(values, start, page, 0, count);
      int nullCount = column.mayHaveNulls() ? replaceNulls(nulls, start, count) : 0;
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      if (nullCount < count) {
        for (int index = 0; index < count; index++) {
          minimum = Math.min(minimum, page[index]);
          maximum = Math.max(maximum, page[index]);
        }
      }
      int entry = blockStart + ColumnBlock.getEntryOffset(pageIndex);
      LittleEndian.setLong(writer.getBuffer(), entry, minimum);
      LittleEndian.setLong(writer.getBuffer(), entry + Long.BYTES, maximum);
      writer.overwriteInt(entry + 2 * Long.BYTES, writer.getSize() - blockStart);
      writer.overwriteInt(entry + 2 * Long.BYTES + Integer.BYTES, nullCount);
      if (nullCount > 0) {
        PageEncoder.writeBitmap(writer, nulls, start, count);
      }
      pageEncoder.encodePage(writer, page, count);
    }
  }

  /**
   * Gives each NULL of the page a neighbour's value, which widens no bound; returns their count.
   */
  private int replaceNulls(boolean[] nulls, int start, int count) {
    int firstValue = 0;
    while (firstValue < count && nulls[start + firstValue]) {
      firstValue++;
    }
    long previous = firstValue < count ? page[firstValue] : 0;
    int nullCount = 0;
    for (int index = 0; index < count; index++) {
      boolean isNull = nulls[start + index];
      previous = isNull ? previous : page[index];
      page[index] = previous;
      nullCount += isNull ? 1 : 0;
    }
    return nullCount;
  }

  private void writeStrings(
      BinaryWriter writer, BytesVector strings, boolean @Nullable [] isReference) {
    int[] entryRows = new int[strings.getSize()];
    int entryCount = assignCodes(strings, isReference, entryRows);
    int blockStart = writer.getSize();
    writePages(writer, codes.getValues(), strings, 0);
    int tableStart = writer.reserveBytes((entryCount + 1) * Integer.BYTES);
    writer.overwriteInt(blockStart + 1, tableStart - blockStart);
    writer.overwriteInt(tableStart, writer.getSize() - blockStart);
    int kind = ColumnBlock.STRINGS;
    for (int code = 0; code < entryCount; code++) {
      int row = entryRows[code];
      writer.writeRawBytes(strings.getData(), strings.getStarts()[row], strings.getLengths()[row]);
      int boundary = writer.getSize() - blockStart;
      if (isReference != null && isReference[row]) {
        boundary |= Integer.MIN_VALUE;
        kind = ColumnBlock.STRINGS_WITH_REFERENCES;
      }
      writer.overwriteInt(tableStart + (code + 1) * Integer.BYTES, boundary);
    }
    writer.getBuffer()[blockStart] = (byte) kind;
  }

  /** Numbers the distinct strings, and stores the first row of each in {@code entryRows}. */
  private int assignCodes(BytesVector strings, boolean @Nullable [] isReference, int[] entryRows) {
    int rowCount = strings.getSize();
    codes.reset(rowCount);
    int[] slots = new int[Integer.highestOneBit(rowCount) * 4];
    int entryCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (strings.isNull(row)) {
        continue;
      }
      if (isReference != null && isReference[row]) {
        codes.getValues()[row] = entryCount;
        entryRows[entryCount++] = row;
        continue;
      }
      long hash =
          Hashing.hashBytes(strings.getData(), strings.getStarts()[row], strings.getLengths()[row]);
      int slot = (int) hash & (slots.length - 1);
      while (slots[slot] != 0
          && strings.compareValues(row, strings, entryRows[slots[slot] - 1]) != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        entryRows[entryCount++] = row;
        slots[slot] = entryCount;
      }
      codes.getValues()[row] = slots[slot] - 1L;
    }
    return entryCount;
  }

  private BytesVector serializeDecimals(DecimalVector decimals) {
    serializedDecimals.clear();
    BinaryWriter writer = new BinaryWriter();
    for (int row = 0; row < decimals.getSize(); row++) {
      if (decimals.isNull(row)) {
        serializedDecimals.appendNull();
      } else {
        writer.truncate(0);
        writer.writeDecimal(decimals.getDecimal(row));
        serializedDecimals.appendBytes(writer.getBuffer(), 0, writer.getSize());
      }
    }
    return serializedDecimals;
  }
}
