package io.lepanto.operator.function;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.sql.plan.Expression;
import java.util.List;

/** The functions that assemble a text from the bytes of their arguments, without decoding them. */
final class TextBuilders {
  private static final int ASCII_COUNT = 128;

  /** In a translation table, the entries of a character that is removed or needs a search. */
  private static final byte REMOVED = -1;

  private static final byte UNKNOWN = 0;

  private TextBuilders() {}

  static void define(Definitions functions) {
    functions.defineNullableKernel(
        "concat(any...) text",
        expression ->
            RowKernel.create(
                expression, (call, result, row) -> joinArguments(call, false, result, row)));
    functions.defineNullableKernel(
        "concat_ws(text, any...) text",
        expression ->
            RowKernel.create(
                expression, (call, result, row) -> joinArguments(call, true, result, row)));
    for (String arguments : List.of("(text, int4) text", "(text, int4, text) text")) {
      functions.defineWriter(
          "lpad" + arguments, (call, result, row) -> padText(call, true, result, row));
      functions.defineWriter(
          "rpad" + arguments, (call, result, row) -> padText(call, false, result, row));
    }
    functions.defineWriter("reverse(text) text", TextBuilders::reverseText);
    functions.defineCostlyKernel(
        "translate(text, text, text) text",
        expression -> {
          boolean isMappingInvariant =
              expression.arguments().stream()
                  .skip(1)
                  .allMatch(Expression.Constant.class::isInstance);
          byte[] table = new byte[isMappingInvariant ? ASCII_COUNT : 0];
          return RowKernel.create(
              expression, (call, result, row) -> translateText(call, table, result, row));
        });
  }

  /** Computes {@code string_to_array}. A NULL delimiter separates all characters. */
  static void splitText(Arguments call, ColumnVector result, int row) {
    if (call.isNull(0)) {
      result.setNull(row);
      return;
    }
    BinaryWriter output = call.startResult();
    byte[] text = call.readData(0);
    int textEnd = call.getEnd(0);
    int delimiterLength = call.isNull(1) ? 0 : call.getLength(1);
    boolean hasNullText = call.getCount() > 2 && !call.isNull(2);
    for (int start = call.getStart(0), end = start; end < textEnd; start = end + delimiterLength) {
      end =
          call.isNull(1)
              ? findNextCharacter(text, start, textEnd)
              : SubstringFunctions.findOccurrence(call, text, start);
      end = end < 0 ? textEnd : end;
      if (hasNullText
          && end - start == call.getLength(2)
          && ByteSearch.isAt(text, start, call.readData(2), call.getStart(2), end - start)) {
        ArrayValues.writeNull(output);
      } else {
        ArrayValues.writeText(output, text, start, end - start);
      }
      call.checkResult(0);
    }
    call.finishResult(result, row);
  }

  private static void joinArguments(
      Arguments call, boolean hasSeparator, ColumnVector result, int row) {
    if (hasSeparator && call.isNull(0)) {
      result.setNull(row);
      return;
    }
    call.startResult();
    boolean needsSeparator = false;
    for (int index = hasSeparator ? 1 : 0; index < call.getCount(); index++) {
      if (!call.isNull(index)) {
        if (needsSeparator) {
          call.appendText(0);
        }
        call.appendText(index);
        needsSeparator = hasSeparator;
      }
    }
    call.finishResult(result, row);
  }

  private static void padText(Arguments call, boolean padsStart, ColumnVector output, int row) {
    byte[] text = call.readData(0);
    int start = call.getStart(0);
    int keptLength = Utf8.skipCharacters(text, start, call.getEnd(0), call.getLong(1)) - start;
    boolean hasFill = call.getCount() > 2;
    byte[] fill = hasFill ? call.readData(2) : new byte[] {' '};
    int fillStart = hasFill ? call.getStart(2) : 0;
    int fillLength = hasFill ? call.getLength(2) : 1;
    int missingCount = call.getInt(1) - Utf8.countCharacters(text, start, keptLength);
    long paddingLength = 0;
    if (missingCount > 0 && fillLength > 0) {
      int fillCount = Utf8.countCharacters(fill, fillStart, fillLength);
      int partEnd =
          Utf8.skipCharacters(fill, fillStart, fillStart + fillLength, missingCount % fillCount);
      paddingLength = (long) (missingCount / fillCount) * fillLength + partEnd - fillStart;
    }
    BytesVector result = (BytesVector) output;
    int target = result.allocateValue(row, call.chargeResult(keptLength + paddingLength));
    byte[] data = result.getData();
    System.arraycopy(text, start, data, target + (padsStart ? (int) paddingLength : 0), keptLength);
    target += padsStart ? 0 : keptLength;
    for (int index = 0; index < paddingLength; index++) {
      data[target + index] =
          index < fillLength ? fill[fillStart + index] : data[target + index - fillLength];
    }
  }

  private static void reverseText(Arguments call, ColumnVector output, int row) {
    BytesVector result = (BytesVector) output;
    byte[] text = call.readData(0);
    int length = call.chargeResult(call.getLength(0));
    int target = result.allocateValue(row, length) + length;
    byte[] data = result.getData();
    for (int start = call.getStart(0), textEnd = start + length; start < textEnd; ) {
      int end = findNextCharacter(text, start, textEnd);
      target -= end - start;
      for (int index = target; start < end; start++) {
        data[index++] = text[start];
      }
    }
  }

  /** {@code table} is empty, or remembers the ASCII characters that map to at most one byte. */
  private static void translateText(Arguments call, byte[] table, ColumnVector result, int row) {
    BinaryWriter output = call.startResult();
    byte[] text = call.readData(0);
    for (int start = call.getStart(0), textEnd = call.getEnd(0); start < textEnd; ) {
      int character = text[start];
      boolean hasEntry = character >= 0 && character < table.length;
      if (hasEntry && table[character] != UNKNOWN) {
        if (table[character] != REMOVED) {
          output.writeByte(table[character]);
        }
        start++;
        continue;
      }
      int end = findNextCharacter(text, start, textEnd);
      int offset = output.getSize();
      translateCharacter(call, text, start, end - start, output);
      if (hasEntry && output.getSize() - offset <= 1) {
        table[character] = output.getSize() == offset ? REMOVED : output.getBuffer()[offset];
      }
      call.checkResult(0);
      start = end;
    }
    call.finishResult(result, row);
  }

  private static void translateCharacter(
      Arguments call, byte[] text, int start, int length, BinaryWriter output) {
    byte[] sources = call.readData(1);
    int index =
        ByteSearch.findBytes(sources, call.getStart(1), call.getEnd(1), text, start, length);
    if (index < 0) {
      output.writeRawBytes(text, start, length);
      return;
    }
    int position = Utf8.countCharacters(sources, call.getStart(1), index - call.getStart(1));
    byte[] targets = call.readData(2);
    int from = Utf8.skipCharacters(targets, call.getStart(2), call.getEnd(2), position);
    output.writeRawBytes(
        targets, from, Utf8.skipCharacters(targets, from, call.getEnd(2), 1) - from);
  }

  private static int findNextCharacter(byte[] text, int start, int end) {
    int next = start + 1;
    while (next < end && Utf8.isContinuation(text[next])) {
      next++;
    }
    return next;
  }
}
