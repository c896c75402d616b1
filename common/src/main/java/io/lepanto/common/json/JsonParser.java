package io.lepanto.common.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates JSON text, and converts it to the stored form of jsonb, which is also its output:
 * strings and numbers have one spelling, and keys are distinct and sorted by length and then bytes.
 */
public final class JsonParser {
  /** The most arrays and objects that may enclose a value. It bounds every recursion over JSON. */
  public static final int MAX_DEPTH = 256;

  private static final int MAX_TEXT_BYTES = 64 << 20;
  private static final int TOKEN_WORK_UNITS = 4;
  private static final int FIELD_BYTES = 2 * AllocationMeter.OBJECT_BYTES;

  /** A field that has been written to {@code output[start, end)}. */
  private record Field(ByteString key, int start, int end) implements Comparable<Field> {
    @Override
    public int compareTo(Field other) {
      int order = Integer.compare(key.getLength(), other.key.getLength());
      return order != 0 ? order : key.compareTo(other.key);
    }
  }

  private final byte[] bytes;
  private final int start;
  private final int end;
  private final boolean normalizes;
  private final BinaryWriter output = new BinaryWriter();
  private int position;

  /** The memory of the {@link Field}s of all open objects. */
  private long fieldBytes;

  private JsonParser(byte[] bytes, int start, int end, boolean normalizes) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    this.normalizes = normalizes;
    position = start;
  }

  /** Returns the scalar of the UTF-8 text {@code bytes[start, end)} in json or jsonb. */
  public static ByteString parseText(byte[] bytes, int start, int end, DataType type) {
    JsonParser parser = new JsonParser(bytes, start, end, type.kind() == TypeKind.JSONB);
    parser.readValue(0);
    parser.skipSpaces();
    parser.checkSyntax(parser.position == end);
    return parser.normalizes
        ? ByteString.wrap(parser.output.toByteArray())
        : ByteString.copyOf(bytes, start, end - start);
  }

  static BigDecimal parseNumber(byte[] bytes, int start, int end) {
    if (end - start > Numerics.MAX_INTEGER_DIGITS + Numerics.MAX_SCALE + "-.".length()) {
      throw Numerics.createOverflowError();
    }
    Numerics.addArithmeticWork(end - start);
    try {
      BigDecimal value = new BigDecimal(new String(bytes, start, end - start, UTF_8));
      if (value.scale() < -Numerics.MAX_INTEGER_DIGITS) {
        throw Numerics.createOverflowError();
      }
      Numerics.addArithmeticWork(Math.clamp(-value.scale(), 0, Numerics.MAX_INTEGER_DIGITS));
      return Numerics.checkLimits(value);
    } catch (NumberFormatException _) {
      throw Numerics.createOverflowError();
    }
  }

  static void checkLength(BinaryWriter output) {
    if (output.getSize() > MAX_TEXT_BYTES) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "JSON value is too large: length=%d, limit=%d"
              .formatted(output.getSize(), MAX_TEXT_BYTES));
    }
  }

  static DatabaseException createSyntaxError(String detail) {
    return new DatabaseException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .withField(ErrorField.DETAIL, detail);
  }

  private void readValue(int depth) {
    skipSpaces();
    switch (peekByte()) {
      case '{', '[' -> readContainer(depth + 1);
      case '"' -> readString(false);
      case 't' -> readWord("true");
      case 'f' -> readWord("false");
      case 'n' -> readWord("null");
      default -> readNumber();
    }
  }

  private void readContainer(int depth) {
    if (depth > MAX_DEPTH) {
      throw new DatabaseException(
          SqlState.STATEMENT_TOO_COMPLEX, "JSON value is nested too deeply: limit=" + MAX_DEPTH);
    }
    boolean isObject = peekByte() == '{';
    readWord(isObject ? "{" : "[");
    skipSpaces();
    List<Field> fields = new ArrayList<>();
    long outerFieldBytes = fieldBytes;
    for (boolean hasMember = peekByte() != (isObject ? '}' : ']'); hasMember; ) {
      int fieldStart = output.getSize();
      ByteString key = isObject ? readKey() : null;
      readValue(depth);
      if (key != null) {
        fieldBytes += FIELD_BYTES + key.getLength();
        AllocationMeter.reserveTemporaryBytes(fieldBytes + output.getSize());
        fields.add(new Field(key, fieldStart, output.getSize()));
      }
      skipSpaces();
      hasMember = acceptByte(',');
      writeAscii(hasMember ? ", " : "");
    }
    sortFields(fields);
    fieldBytes = outerFieldBytes;
    readWord(isObject ? "}" : "]");
  }

  private @Nullable ByteString readKey() {
    skipSpaces();
    ByteString key = readString(true);
    skipSpaces();
    checkSyntax(acceptByte(':'));
    writeAscii(": ");
    return key;
  }

  /** Rewrites the fields at the end of the output in order. Of equal keys, the last remains. */
  private void sortFields(List<Field> fields) {
    int sortedCount = 1;
    while (sortedCount < fields.size()
        && fields.get(sortedCount - 1).compareTo(fields.get(sortedCount)) < 0) {
      sortedCount++;
    }
    if (sortedCount >= fields.size()) {
      return;
    }
    int offset = fields.getFirst().start;
    byte[] unsorted = Arrays.copyOfRange(output.getBuffer(), offset, output.getSize());
    output.truncate(offset);
    fields.sort(
        (left, right) -> {
          WorkMeter.addWork((long) TOKEN_WORK_UNITS + left.key.getLength());
          return left.compareTo(right);
        });
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      boolean isLast = index == fields.size() - 1;
      if (isLast || !field.key.equals(fields.get(index + 1).key)) {
        writeRange(unsorted, field.start - offset, field.end - offset);
        writeAscii(isLast ? "" : ", ");
      }
    }
  }

  /** Returns the content of a key that must be sorted, and may return null for other strings. */
  private @Nullable ByteString readString(boolean isKey) {
    int tokenStart = position;
    checkSyntax(acceptByte('"'));
    boolean hasEscape = false;
    for (int next = peekByte(); next != '"'; next = peekByte()) {
      checkSyntax(next >= ' ');
      position++;
      if (next == '\\') {
        hasEscape = true;
        readEscape();
      }
    }
    position++;
    ByteString content =
        normalizes && (isKey || hasEscape)
            ? JsonStrings.decodeString(bytes, tokenStart + 1, position - 1)
            : null;
    if (content != null && hasEscape) {
      JsonStrings.writeString(content.getBytes(), output);
    } else {
      writeRange(bytes, tokenStart, position);
    }
    return content;
  }

  private void readEscape() {
    boolean isUnicode = acceptByte('u');
    for (int count = isUnicode ? 4 : 1; count > 0; count--) {
      int next = peekByte();
      checkSyntax(
          isUnicode ? HexFormat.isHexDigit(next) : JsonStrings.ESCAPE_LETTERS.indexOf(next) >= 0);
      position++;
    }
  }

  private void readNumber() {
    int tokenStart = position;
    boolean isNegative = acceptByte('-');
    boolean startsWithZero = acceptByte('0');
    if (!startsWithZero) {
      readDigits();
    }
    if (acceptByte('.')) {
      readDigits();
    }
    boolean hasExponent = acceptByte('e') || acceptByte('E');
    if (hasExponent) {
      if (!acceptByte('+')) {
        acceptByte('-');
      }
      readDigits();
    }
    boolean isNormal =
        !hasExponent
            && !(isNegative && startsWithZero)
            && position - tokenStart <= Numerics.MAX_SCALE;
    if (isNormal || !normalizes) {
      writeRange(bytes, tokenStart, position);
    } else {
      byte[] digits = parseNumber(bytes, tokenStart, position).toPlainString().getBytes(UTF_8);
      writeRange(digits, 0, digits.length);
    }
  }

  private void readDigits() {
    int firstDigit = position;
    while (peekByte() >= '0' && peekByte() <= '9') {
      position++;
    }
    checkSyntax(position > firstDigit);
  }

  private void readWord(String word) {
    for (int index = 0; index < word.length(); index++) {
      checkSyntax(acceptByte(word.charAt(index)));
    }
    writeRange(bytes, position - word.length(), position);
  }

  private void writeRange(byte[] source, int from, int to) {
    WorkMeter.addWork((long) TOKEN_WORK_UNITS + to - from);
    if (normalizes) {
      output.writeRawBytes(source, from, to - from);
      checkLength(output);
    }
  }

  private void writeAscii(String text) {
    for (int index = 0; normalizes && index < text.length(); index++) {
      output.writeByte(text.charAt(index));
    }
  }

  private void skipSpaces() {
    for (int next = peekByte();
        next == ' ' || next == '\n' || next == '\r' || next == '\t';
        next = peekByte()) {
      position++;
    }
  }

  /** Returns the next byte as a value from 0 to 255, or -1 at the end. */
  private int peekByte() {
    return position < end ? bytes[position] & 0xff : -1;
  }

  private boolean acceptByte(char expected) {
    boolean isMatch = peekByte() == expected;
    position += isMatch ? 1 : 0;
    return isMatch;
  }

  private void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw createSyntaxError(
          position == end
              ? "The text ends before its value does."
              : "Byte %d is unexpected.".formatted(position - start + 1));
    }
  }
}
