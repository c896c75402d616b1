package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The functions of text. Positions and lengths count Unicode code points. */
final class StringFunctions {
  private static final int MAX_SEARCH_STEP_COMPARISONS = 1 << 20;

  /** A shorter text is copied in about the time that reporting its work would take. */
  private static final int MAX_UNMETERED_LENGTH = 128;

  private StringFunctions() {}

  static void define(Definitions functions) {
    defineConcatenation(functions);
    SubstringFunctions.define(functions);
    TextBuilders.define(functions);
    functions.defineKernel(
        "length char_length character_length(text) int4", StringFunctions::computeLengths);
    functions.defineLong("octet_length(text) int4", call -> call.getLength(0));
    functions.define("bit_length(text) int4", call -> call.getLength(0) * Byte.SIZE);
    functions.defineWriter("lower(text) text", createCaseConverter('A', Character::toLowerCase));
    functions.defineWriter("upper(text) text", createCaseConverter('a', Character::toUpperCase));
    functions.define(
        "overlay(text, text, int4) text", call -> overlay(call, countCharacters(call, 1)));
    functions.define("overlay(text, text, int4, int4) text", call -> overlay(call, call.getInt(3)));
    functions.define("initcap(text) text", call -> capitalizeWords(call.getText(0)));
    functions.defineWriter("repeat(text, int4) text", StringFunctions::writeRepetitions);
    functions.define(
        "ascii(text) int4", call -> call.getText(0).codePoints().findFirst().orElse(0));
    functions.define("chr(int4) text", call -> createCharacter(call.getInt(0)));
    functions.define("btrim(text, text) text", call -> trim(call, true, true));
    functions.define("ltrim(text, text) text", call -> trim(call, true, false));
    functions.define("rtrim(text, text) text", call -> trim(call, false, true));
  }

  private static void defineConcatenation(Definitions functions) {
    functions.defineKernel("||(text, text) text", StringFunctions::concatenate);
    functions.defineKernel("||(bytea, bytea) bytea", StringFunctions::concatenate);
    // A polymorphic operand would also match an array, which has its own operator.
    for (String type :
        ("bool int2 int4 int8 numeric float4 float8 bytea uuid date timestamp timestamptz interval time json jsonb"
                + " oid regclass regnamespace regproc regprocedure regrole regtype")
            .split(" ", -1)) {
      String result = type.equals("timestamptz") ? " text stable" : " text";
      functions.define(
          "||(text, " + type + ")" + result,
          call -> call.getText(0) + Casts.convertToText(call, 1));
      functions.define(
          "||(" + type + ", text)" + result,
          call -> Casts.convertToText(call, 0) + call.getText(1));
    }
  }

  /**
   * Returns a function that applies {@code mapping}, which changes the ASCII letters from {@code
   * firstLetter}.
   */
  private static RowKernel.RowWriter createCaseConverter(
      char firstLetter, IntUnaryOperator mapping) {
    return (call, output, row) -> {
      BytesVector result = (BytesVector) output;
      byte[] text = call.readData(0);
      if (Utf8.isAscii(text, call.getStart(0), call.getEnd(0))) {
        result.setBytes(row, text, call.getStart(0), call.getLength(0));
        int start = result.getStarts()[row];
        Utf8.invertAsciiCase(result.getData(), start, start + call.getLength(0), firstLetter);
      } else {
        ByteString converted =
            ByteString.encodeUtf8(join(call.getText(0).codePoints().map(mapping)));
        result.setBytes(
            row, converted.getBytes(), 0, RowKernel.chargeResult(converted.getLength()));
      }
    };
  }

  private static void writeRepetitions(Arguments call, ColumnVector output, int row) {
    BytesVector result = (BytesVector) output;
    int length = RowKernel.chargeResult((long) call.getLength(0) * Math.max(call.getInt(1), 0));
    int start = result.allocateValue(row, length);
    byte[] data = result.getData();
    int filledLength = Math.min(length, call.getLength(0));
    System.arraycopy(call.readData(0), call.getStart(0), data, start, filledLength);
    while (filledLength < length) {
      int copyLength = Math.min(filledLength, length - filledLength);
      System.arraycopy(data, start, data, start + filledLength, copyLength);
      filledLength += copyLength;
    }
  }

  static String convertToLowerCase(String text) {
    return join(text.codePoints().map(Character::toLowerCase));
  }

  /** Adds a part of a split text, and reserves memory for it as a string and as a scalar. */
  static void addPart(List<String> parts, String part) {
    AllocationMeter.reserveTemporaryObjects(2L * parts.size());
    parts.add(part);
  }

  /** Like {@link String#indexOf}, in steps, because its time can be the product of the lengths. */
  static int findText(String text, String pattern, int fromIndex) {
    int stepLength = Math.max(1, MAX_SEARCH_STEP_COMPARISONS / (pattern.length() + 1));
    for (int start = fromIndex; start <= text.length() - pattern.length(); start += stepLength) {
      int end = Math.min(text.length(), start + stepLength + pattern.length());
      int index = text.indexOf(pattern, start, end);
      long positionCount = (index < 0 ? end - pattern.length() : index) - start + 1L;
      WorkMeter.addWork(Math.ceilDiv(positionCount * pattern.length(), Long.BYTES));
      if (index >= 0) {
        return index;
      }
    }
    return -1;
  }

  /** Joins {@code parts}, failing with 54000 before it allocates a string that is too long. */
  static String joinWithLimit(List<String> parts, String separator) {
    RowKernel.checkLength(
        parts.stream().mapToLong(part -> (long) part.length() + separator.length()).sum());
    return String.join(separator, parts);
  }

  /** Returns the position after a substring whose start and length are arguments 1 and 2. */
  static long getSubstringEnd(Arguments call) {
    if (call.getLong(2) < 0) {
      throw createNegativeLengthError();
    }
    return call.getLong(1) + call.getLong(2);
  }

  static DatabaseException createNegativeLengthError() {
    return new DatabaseException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
  }

  private static void computeLengths(
      ColumnVector[] arguments, ColumnVector output, StatementContext context) {
    BytesVector texts = (BytesVector) arguments[0];
    int[] starts = texts.getStarts();
    int[] lengths = texts.getLengths();
    long[] results = ((LongVector) output).getValues();
    for (int row = 0; row < output.getSize(); row++) {
      results[row] = lengths[row];
    }
    if (!TextRangeKernel.isAscii(texts)) {
      for (int row = 0; row < output.getSize(); row++) {
        if (lengths[row] > MAX_UNMETERED_LENGTH) {
          WorkMeter.addWork(lengths[row]);
        }
        results[row] = Utf8.countCharacters(texts.getData(), starts[row], lengths[row]);
      }
    }
  }

  private static void concatenate(
      ColumnVector[] arguments, ColumnVector output, StatementContext context) {
    BytesVector left = (BytesVector) arguments[0];
    BytesVector right = (BytesVector) arguments[1];
    BytesVector result = (BytesVector) output;
    for (int row = 0; row < result.getSize(); row++) {
      int leftLength = left.getLengths()[row];
      int rightLength = right.getLengths()[row];
      long length = (long) leftLength + rightLength;
      int start =
          result.allocateValue(
              row, length <= MAX_UNMETERED_LENGTH ? (int) length : RowKernel.chargeResult(length));
      System.arraycopy(left.getData(), left.getStarts()[row], result.getData(), start, leftLength);
      System.arraycopy(
          right.getData(),
          right.getStarts()[row],
          result.getData(),
          start + leftLength,
          rightLength);
    }
  }

  private static String join(IntStream codePoints) {
    return codePoints
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static int[] listCodePoints(String text) {
    // The stream buffers its elements, and the text and a result exist beside the array.
    AllocationMeter.reserveTemporaryBytes(3L * Integer.BYTES * text.length());
    return text.codePoints().toArray();
  }

  static int countCharacters(Arguments call, int index) {
    return Utf8.countCharacters(call.readData(index), call.getStart(index), call.getLength(index));
  }

  /** Returns the characters of argument 0 from one-based {@code start} to before {@code end}. */
  private static ByteString slice(Arguments call, long start, long end) {
    long first = Math.max(start, 1);
    return call.applyToBytes(
        0,
        (bytes, offset, length) -> {
          int from = Utf8.skipCharacters(bytes, offset, offset + length, first - 1);
          int to = Utf8.skipCharacters(bytes, from, offset + length, end - first);
          return ByteString.copyOf(bytes, from, to - from);
        });
  }

  private static String overlay(Arguments call, int replacedLength) {
    long start = call.getLong(2);
    if (start < 1) {
      throw createNegativeLengthError();
    }
    return slice(call, 1, start).decodeUtf8()
        + call.getText(1)
        + slice(call, start + replacedLength, Long.MAX_VALUE).decodeUtf8();
  }

  private static String trim(Arguments call, boolean trimsStart, boolean trimsEnd) {
    String text = call.getText(0);
    String removed = call.getText(1);
    int start = 0;
    int end = text.length();
    while (trimsStart && start < end && removed.indexOf(text.codePointAt(start)) >= 0) {
      WorkMeter.addWork(removed.length());
      start = text.offsetByCodePoints(start, 1);
    }
    while (trimsEnd && start < end && removed.indexOf(text.codePointBefore(end)) >= 0) {
      WorkMeter.addWork(removed.length());
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String capitalizeWords(String text) {
    StringBuilder result = new StringBuilder(text.length());
    boolean isInWord = false;
    for (int character : listCodePoints(text)) {
      result.appendCodePoint(
          isInWord ? Character.toLowerCase(character) : Character.toUpperCase(character));
      isInWord = Character.isLetterOrDigit(character);
    }
    return result.toString();
  }

  private static String createCharacter(int codePoint) {
    if (codePoint <= 0
        || !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new DatabaseException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + codePoint);
    }
    return Character.toString(codePoint);
  }
}
