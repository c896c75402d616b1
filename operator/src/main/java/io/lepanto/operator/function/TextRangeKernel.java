package io.lepanto.operator.function;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;

/** The loop of a function that selects a range of a text. Its result shares the text's bytes. */
record TextRangeKernel(Selector selector) implements Kernel {
  /** Texts are tested together if they fill at least this fraction of the bytes that they span. */
  private static final int MAX_SPAN_RATIO = 4;

  /** A shorter text is scanned in about the time that reporting its work would take. */
  private static final int MAX_UNMETERED_LENGTH = 128;

  enum Selector {
    SUBSTRING,
    LEFT,
    RIGHT,
    TRIM_START,
    TRIM_END,
    TRIM_BOTH
  }

  /**
   * Returns true only if no text has a character of several bytes. One test of all bytes avoids a
   * mispredicted loop for each text.
   */
  static boolean isAscii(BytesVector texts) {
    int[] starts = texts.getStarts();
    int[] lengths = texts.getLengths();
    int spanStart = texts.getData().length;
    int spanEnd = 0;
    long totalBytes = 0;
    for (int row = 0; row < texts.getSize(); row++) {
      spanStart = Math.min(spanStart, starts[row]);
      spanEnd = Math.max(spanEnd, starts[row] + lengths[row]);
      totalBytes += lengths[row];
    }
    WorkMeter.addWork(totalBytes / Long.BYTES);
    return spanEnd - spanStart <= MAX_SPAN_RATIO * totalBytes
        && Utf8.isAscii(texts.getData(), spanStart, spanEnd);
  }

  @Override
  public void apply(ColumnVector[] arguments, ColumnVector output, StatementContext context) {
    BytesVector texts = (BytesVector) arguments[0];
    BytesVector result = (BytesVector) output;
    result.resetShared(result.getSize(), texts.getData());
    if (arguments.length == 1) {
      trimSpaces(texts, result);
    } else {
      selectCharacters(texts, arguments, result);
    }
  }

  private void trimSpaces(BytesVector texts, BytesVector result) {
    byte[] data = texts.getData();
    int[] starts = texts.getStarts();
    int[] lengths = texts.getLengths();
    int[] resultStarts = result.getStarts();
    int[] resultLengths = result.getLengths();
    for (int row = 0; row < result.getSize(); row++) {
      reportWork(lengths[row]);
      int start = starts[row];
      int end = start + lengths[row];
      end = selector == Selector.TRIM_START ? end : Utf8.trimSpaces(data, start, end);
      while (selector != Selector.TRIM_END && start < end && data[start] == ' ') {
        start++;
      }
      resultStarts[row] = start;
      resultLengths[row] = end - start;
    }
  }

  private void selectCharacters(BytesVector texts, ColumnVector[] arguments, BytesVector result) {
    byte[] data = texts.getData();
    int[] starts = texts.getStarts();
    int[] lengths = texts.getLengths();
    int[] resultStarts = result.getStarts();
    int[] resultLengths = result.getLengths();
    long[] numbers = ((LongVector) arguments[1]).getValues();
    long[] counts = arguments.length > 2 ? ((LongVector) arguments[2]).getValues() : null;
    boolean isAscii = isAscii(texts);
    for (int row = 0; row < result.getSize(); row++) {
      reportWork(lengths[row]);
      int start = starts[row];
      int end = start + lengths[row];
      int characterCount = isAscii ? lengths[row] : Utf8.countCharacters(data, start, lengths[row]);
      // A negative count of left or right is the characters to drop.
      long keptCount = numbers[row] + (numbers[row] < 0 ? characterCount : 0);
      long first = selector == Selector.LEFT ? 0 : characterCount - keptCount;
      long last = first + keptCount;
      if (selector == Selector.SUBSTRING) {
        first = numbers[row] - 1;
        last = counts == null ? characterCount : first + counts[row];
        if (counts != null && counts[row] < 0) {
          throw StringFunctions.createNegativeLengthError();
        }
      }
      int skippedCount = Math.clamp(first, 0, characterCount);
      int count = Math.clamp(last, skippedCount, characterCount) - skippedCount;
      start = isAscii ? start + skippedCount : Utf8.skipCharacters(data, start, end, skippedCount);
      resultStarts[row] = start;
      resultLengths[row] = isAscii ? count : Utf8.skipCharacters(data, start, end, count) - start;
    }
  }

  private static void reportWork(int length) {
    if (length > MAX_UNMETERED_LENGTH) {
      WorkMeter.addWork(length);
    }
  }
}
