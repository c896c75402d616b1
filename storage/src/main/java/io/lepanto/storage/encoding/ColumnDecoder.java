package io.lepanto.storage.encoding;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.simd.Packing;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Decodes selected rows of {@link ColumnBlock}s. It belongs to one thread. */
public final class ColumnDecoder {

  private final PageDecoder pageDecoder = new PageDecoder();
  private final LongVector codes = new LongVector();
  private final BytesVector serializedDecimals = new BytesVector();

  /**
   * Replaces the content of {@code output} with rows of a block of {@code rowCount} rows. Byte
   * strings share {@code block}, and references among them are left unresolved.
   */
  public void decodeColumn(byte[] block, int rowCount, RowSelection rows, ColumnVector output) {
    switch (output) {
      case LongVector longs -> {
        longs.reset(rows.getCount());
        decodeLongs(block, rowCount, rows, longs.getValues(), longs);
      }
      case DecimalVector decimals when block[0] == ColumnBlock.LONGS -> {
        decimals.resetCompact(rows.getCount(), LittleEndian.getInt(block, 1));
        decodeLongs(block, rowCount, rows, decimals.getUnscaledValues(), decimals);
      }
      case DecimalVector decimals -> decodeWideDecimals(block, rowCount, rows, decimals);
      case BytesVector strings -> decodeStrings(block, rowCount, rows, strings);
    }
  }

  /** Like {@link #decodeColumn}, for a block whose strings are {@code entries}. */
  public void decodePooled(
      byte[] block, int rowCount, RowSelection rows, PooledEntries entries, BytesVector output) {
    int count = rows.getCount();
    output.reset(count);
    codes.reset(count);
    long[] codeValues = codes.getValues();
    decodeLongs(block, rowCount, rows, codeValues, output);
    int[] entryStarts = entries.starts();
    int[] starts = output.getStarts();
    for (int index = 0; index < count; index++) {
      starts[index] = entryStarts[(int) codeValues[index]];
    }
    output.adoptPool(entries.pool());
  }

  /** Returns whether a non-null string that was last decoded from {@code block} is a reference. */
  public boolean isReference(byte[] block, int index) {
    int boundary = (int) codes.getValues()[index] + 1;
    return LittleEndian.getInt(block, LittleEndian.getInt(block, 1) + boundary * Integer.BYTES) < 0;
  }

  private void decodeLongs(
      byte[] block, int rowCount, RowSelection rows, long[] values, ColumnVector output) {
    int[] indexes = rows.getIndexes();
    int from = 0;
    while (from < rows.getCount()) {
      int page = rows.getRow(from) / ColumnBlock.PAGE_ROWS;
      int firstRow = page * ColumnBlock.PAGE_ROWS;
      int to = rows.findFirstAtOrAfter(firstRow + ColumnBlock.PAGE_ROWS, from);
      int offset = ColumnBlock.getPageOffset(block, page);
      if (ColumnBlock.getNullCount(block, page) > 0) {
        decodeNulls(block, offset, indexes, from, to, output.getWritableNulls());
        int pageRowCount = Math.min(ColumnBlock.PAGE_ROWS, rowCount - firstRow);
        offset += Math.ceilDiv(pageRowCount, Long.SIZE) * Long.BYTES;
      }
      if (indexes == null) {
        pageDecoder.decodePrefix(block, offset, to - from, values, from);
      } else {
        pageDecoder.gatherValues(block, offset, indexes, from, to, values);
      }
      from = to;
    }
  }

  private static void decodeNulls(
      byte[] block, int offset, int @Nullable [] indexes, int from, int to, boolean[] nulls) {
    if (indexes == null) {
      Packing.unpackFlags(block, offset, to - from, nulls, from);
      return;
    }
    for (int index = from; index < to; index++) {
      int bit = indexes[index] & ColumnBlock.PAGE_MASK;
      nulls[index] = (block[offset + (bit >>> 3)] >> (bit & 7) & 1) != 0;
    }
  }

  private void decodeStrings(byte[] block, int rowCount, RowSelection rows, BytesVector output) {
    int count = rows.getCount();
    output.resetShared(count, block);
    codes.reset(count);
    long[] codeValues = codes.getValues();
    decodeLongs(block, rowCount, rows, codeValues, output);
    int table = LittleEndian.getInt(block, 1);
    int[] starts = output.getStarts();
    int[] lengths = output.getLengths();
    for (int index = 0; index < count; index++) {
      long boundaries =
          LittleEndian.getLong(block, table + (int) codeValues[index] * Integer.BYTES);
      int start = (int) boundaries & Integer.MAX_VALUE;
      starts[index] = start;
      lengths[index] = ((int) (boundaries >>> Integer.SIZE) & Integer.MAX_VALUE) - start;
    }
  }

  private void decodeWideDecimals(
      byte[] block, int rowCount, RowSelection rows, DecimalVector output) {
    decodeStrings(block, rowCount, rows, serializedDecimals);
    output.reset(rows.getCount());
    for (int index = 0; index < rows.getCount(); index++) {
      if (serializedDecimals.isNull(index)) {
        output.setNull(index);
      } else {
        int start = serializedDecimals.getStarts()[index];
        int length = serializedDecimals.getLengths()[index];
        output.setDecimal(index, new BinaryReader(block, start, length).readDecimal());
      }
    }
  }
}
