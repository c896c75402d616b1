package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;

/**
 * The functions that find or copy parts of a text. They work on its bytes, without decoding them.
 */
final class SubstringFunctions {
  private SubstringFunctions() {}

  static void define(Definitions functions) {
    functions.defineWriter(
        "substr substring(text, int4) text",
        (call, result, row) -> writeCharacters(call, call.getLong(1), Long.MAX_VALUE, result, row));
    functions.defineWriter(
        "substr substring(text, int4, int4) text",
        (call, result, row) ->
            writeCharacters(
                call, call.getLong(1), StringFunctions.getSubstringEnd(call), result, row));
    functions.defineWriter(
        "left(text, int4) text",
        (call, result, row) -> writeCharacters(call, 1, getKeptLength(call) + 1, result, row));
    functions.defineWriter(
        "right(text, int4) text",
        (call, result, row) ->
            writeCharacters(
                call,
                StringFunctions.countCharacters(call, 0) - getKeptLength(call) + 1,
                Long.MAX_VALUE,
                result,
                row));
    functions.defineWriter(
        "btrim(text) text", (call, result, row) -> trimSpaces(call, true, true, result, row));
    functions.defineWriter(
        "ltrim(text) text", (call, result, row) -> trimSpaces(call, true, false, result, row));
    functions.defineWriter(
        "rtrim(text) text", (call, result, row) -> trimSpaces(call, false, true, result, row));
    functions.defineLong("strpos position(text, text) int4", SubstringFunctions::findPosition);
    functions.defineLong("^@ starts_with(text, text) bool", call -> startsWith(call) ? 1 : 0);
    functions.defineWriter(
        "replace(text, text, text) text", SubstringFunctions::replaceOccurrences);
    functions.defineWriter("split_part(text, text, int4) text", SubstringFunctions::writeField);
  }

  /** Writes the characters of argument 0 from one-based {@code start} to before {@code end}. */
  private static void writeCharacters(
      Arguments call, long start, long end, ColumnVector result, int row) {
    byte[] text = call.readData(0);
    long first = Math.max(start, 1);
    int from = Utf8.skipCharacters(text, call.getStart(0), call.getEnd(0), first - 1);
    int to = Utf8.skipCharacters(text, from, call.getEnd(0), end - first);
    ((BytesVector) result).setBytes(row, text, from, to - from);
  }

  /** Returns the length of {@code left} or {@code right}; a negative count drops characters. */
  private static long getKeptLength(Arguments call) {
    return call.getLong(1) < 0
        ? StringFunctions.countCharacters(call, 0) + call.getLong(1)
        : call.getLong(1);
  }

  private static void trimSpaces(
      Arguments call, boolean trimsStart, boolean trimsEnd, ColumnVector result, int row) {
    byte[] text = call.readData(0);
    int start = call.getStart(0);
    int end = trimsEnd ? Utf8.trimSpaces(text, start, call.getEnd(0)) : call.getEnd(0);
    while (trimsStart && start < end && text[start] == ' ') {
      start++;
    }
    ((BytesVector) result).setBytes(row, text, start, end - start);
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
  private static int findOccurrence(Arguments call, byte[] text, int fromIndex) {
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
    int target = result.allocateValue(row, RowKernel.chargeResult(length));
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
