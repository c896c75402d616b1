package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.operator.function.TextRangeKernel.Selector;

/**
 * The functions that find or copy parts of a text. They work on its bytes, without decoding them.
 */
final class SubstringFunctions {
  private SubstringFunctions() {}

  static void define(Definitions functions) {
    defineRange(functions, "substr substring(text, int4) text", Selector.SUBSTRING);
    defineRange(functions, "substr substring(text, int4, int4) text", Selector.SUBSTRING);
    defineRange(functions, "left(text, int4) text", Selector.LEFT);
    defineRange(functions, "right(text, int4) text", Selector.RIGHT);
    defineRange(functions, "btrim(text) text", Selector.TRIM_BOTH);
    defineRange(functions, "ltrim(text) text", Selector.TRIM_START);
    defineRange(functions, "rtrim(text) text", Selector.TRIM_END);
    functions.defineLong("strpos position(text, text) int4", SubstringFunctions::findPosition);
    functions.defineLong("^@ starts_with(text, text) bool", call -> startsWith(call) ? 1 : 0);
    functions.defineWriter(
        "replace(text, text, text) text", SubstringFunctions::replaceOccurrences);
    functions.defineWriter("split_part(text, text, int4) text", SubstringFunctions::writeField);
  }

  private static void defineRange(Definitions functions, String declaration, Selector selector) {
    functions.defineCostlyKernel(declaration, _ -> new TextRangeKernel(selector));
  }

  private static boolean startsWith(Arguments call) {
    return call.getLength(1) <= call.getLength(0)
        && ByteSearch.isAt(
            call.readData(0),
            call.getStart(0),
            call.readData(1),
            call.getStart(1),
            call.getLength(1));
  }

  private static long findPosition(Arguments call) {
    byte[] text = call.readData(0);
    int start = call.getStart(0);
    int index = call.getLength(1) == 0 ? start : findOccurrence(call, text, start);
    return index < 0 ? 0 : Utf8.countCharacters(text, start, index - start) + 1L;
  }

  /** Returns the next index of argument 1 in argument 0, or -1. An empty string never occurs. */
  static int findOccurrence(Arguments call, byte[] text, int fromIndex) {
    int length = call.getLength(1);
    return length == 0
        ? -1
        : ByteSearch.findBytes(
            text, fromIndex, call.getEnd(0), call.readData(1), call.getStart(1), length);
  }

  private static int countOccurrences(Arguments call, byte[] text) {
    if (call.getLength(1) == 1) {
      return Utf8.countByte(
          text, call.getStart(0), call.getEnd(0), call.readData(1)[call.getStart(1)]);
    }
    int count = 0;
    for (int index = call.getStart(0);
        (index = findOccurrence(call, text, index)) >= 0;
        index += call.getLength(1)) {
      count++;
    }
    return count;
  }

  private static void replaceOccurrences(Arguments call, ColumnVector output, int row) {
    BytesVector result = (BytesVector) output;
    byte[] text = call.readData(0);
    int count = countOccurrences(call, text);
    long length = call.getLength(0) + (long) count * (call.getLength(2) - call.getLength(1));
    int target = result.allocateValue(row, call.chargeResult(length));
    int start = call.getStart(0);
    for (; count > 0; count--) {
      int index = findOccurrence(call, text, start);
      System.arraycopy(text, start, result.getData(), target, index - start);
      target += index - start;
      System.arraycopy(
          call.readData(2), call.getStart(2), result.getData(), target, call.getLength(2));
      target += call.getLength(2);
      start = index + call.getLength(1);
    }
    System.arraycopy(text, start, result.getData(), target, call.getEnd(0) - start);
  }

  private static void writeField(Arguments call, ColumnVector result, int row) {
    long position = call.getLong(2);
    if (position == 0) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    byte[] text = call.readData(0);
    long skipCount = position > 0 ? position - 1 : countOccurrences(call, text) + position + 1;
    int start = call.getStart(0);
    int end = findOccurrence(call, text, start);
    for (; skipCount > 0 && end >= 0; skipCount--) {
      start = end + call.getLength(1);
      end = findOccurrence(call, text, start);
    }
    int length = (end < 0 ? call.getEnd(0) : end) - start;
    ((BytesVector) result).setBytes(row, text, start, skipCount == 0 ? length : 0);
  }
}
