package io.lepanto.common.json;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Utf8;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Locale;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A view of one value in valid JSON text, without surrounding white space. Nothing is decoded until
 * it is asked for, so a document needs no memory beyond its text.
 *
 * @param isNormalized whether the text has the form of jsonb, in which keys are distinct
 */
public record JsonValue(byte[] bytes, int start, int end, boolean isNormalized) {
  public static final JsonValue NULL = createLiteral("null");

  private static final int WORK_INTERVAL_BYTES = 1 << 16;
  private static final int MEMBER_WORK_UNITS = 8;

  /** The kinds in the sort order of jsonb. */
  public enum Kind {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT;

    public String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A field of an object, or an element of an array with the key {@link JsonValue#NULL}. */
  public record Member(int index, JsonValue key, JsonValue value) {}

  /** Returns the value of the valid text {@code bytes[start, end)}. */
  public static JsonValue wrapText(byte[] bytes, int start, int end, boolean isNormalized) {
    while (bytes[end - 1] >= 0 && bytes[end - 1] <= ' ') {
      end--;
    }
    return new JsonValue(bytes, skipSeparators(bytes, start), end, isNormalized);
  }

  /** Returns the value of a json or jsonb scalar. */
  public static JsonValue wrapScalar(Object scalar, boolean isNormalized) {
    byte[] bytes = ((ByteString) scalar).getBytes();
    return wrapText(bytes, 0, bytes.length, isNormalized);
  }

  /** Returns the number, boolean or null whose JSON form is {@code text}. */
  public static JsonValue createLiteral(String text) {
    return wrapScalar(ByteString.encodeUtf8(text), false);
  }

  public static JsonValue createString(ByteString text) {
    BinaryWriter output = new BinaryWriter();
    JsonStrings.writeString(text.getBytes(), output);
    return new JsonValue(output.getBuffer(), 0, output.getSize(), true);
  }

  public Kind getKind() {
    return switch (bytes[start]) {
      case '{' -> Kind.OBJECT;
      case '[' -> Kind.ARRAY;
      case '"' -> Kind.STRING;
      case 't', 'f' -> Kind.BOOLEAN;
      case 'n' -> Kind.NULL;
      default -> Kind.NUMBER;
    };
  }

  /** Returns this value, or fails with 22023 if it has another kind. */
  public JsonValue requireKind(Kind expectedKind) {
    if (getKind() != expectedKind) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected a JSON %s, but found a JSON %s"
              .formatted(expectedKind.getName(), getKind().getName()));
    }
    return this;
  }

  public boolean isObject() {
    return bytes[start] == '{';
  }

  public boolean isContainer() {
    return isObject() || bytes[start] == '[';
  }

  /** Returns a copy of the JSON text. */
  public ByteString copyText() {
    return ByteString.copyOf(bytes, start, end - start);
  }

  /** Returns the content of a string, null for JSON's null, and otherwise the JSON text. */
  public @Nullable ByteString convertToText() {
    return switch (getKind()) {
      case NULL -> null;
      case STRING -> decodeString();
      default -> copyText();
    };
  }

  public BigDecimal decodeNumber() {
    return JsonParser.parseNumber(bytes, start, end);
  }

  public ByteString decodeString() {
    return JsonStrings.decodeString(bytes, start + 1, end - 1);
  }

  /** Returns whether this is a string with the content {@code text}. */
  public boolean equalsString(ByteString text) {
    int length = end - start - 2;
    if (bytes[start] != '"' || length < text.getLength()) {
      return false;
    }
    return Utf8.countByte(bytes, start, end, (byte) '\\') > 0
        ? decodeString().equals(text)
        : Arrays.equals(bytes, start + 1, end - 1, text.getBytes(), 0, text.getLength());
  }

  /** Returns the fields or elements in their stored order. A scalar has none. */
  public Iterable<Member> getMembers() {
    return () -> isContainer() ? new MemberIterator(this) : Collections.emptyIterator();
  }

  public int countMembers() {
    int count = 0;
    for (Member _ : getMembers()) {
      count++;
    }
    return count;
  }

  /** Returns the last field that has {@code key}, or null. */
  public @Nullable JsonValue findField(ByteString key) {
    JsonValue field = null;
    for (Member member : getMembers()) {
      if (member.key.equalsString(key)) {
        field = member.value;
        if (isNormalized) {
          break;
        }
      }
    }
    return field;
  }

  /** Returns an element of an array, or null. A negative {@code index} counts from the end. */
  public @Nullable JsonValue findElement(int index) {
    int position = index < 0 ? index + countMembers() : index;
    for (Member member : getMembers()) {
      if (member.index == position && !isObject()) {
        return member.value;
      }
    }
    return null;
  }

  /** Returns bytes whose order and equality are those of this jsonb value. */
  public ByteString encodeSortKey() {
    BinaryWriter output = new BinaryWriter();
    // PostgreSQL sorts an empty array at the top level before all scalars.
    if (getKind() != Kind.ARRAY || end - start > 2) {
      writeSortKey(output);
    }
    return ByteString.wrap(output.toByteArray());
  }

  private void writeSortKey(BinaryWriter output) {
    output.writeByte(getKind().ordinal());
    switch (getKind()) {
      case NULL, BOOLEAN -> output.writeByte(bytes[start]);
      case STRING -> {
        byte[] text = decodeString().getBytes();
        output.writeRawBytes(text, 0, text.length);
        output.writeByte(0);
      }
      case NUMBER -> writeNumberKey(output);
      case ARRAY, OBJECT -> {
        int countOffset = output.reserveBytes(Integer.BYTES);
        int count = 0;
        for (Member member : getMembers()) {
          if (isObject()) {
            member.key.writeSortKey(output);
          }
          member.value.writeSortKey(output);
          count++;
        }
        output.overwriteInt(countOffset, Integer.reverseBytes(count));
      }
    }
  }

  /** A normalized number has no exponent, so the position of its point and its digits order it. */
  private void writeNumberKey(BinaryWriter output) {
    int signMask = bytes[start] == '-' ? -1 : 0;
    output.writeBoolean(signMask == 0);
    output.writeInt(Integer.reverseBytes(findPoint() - start) ^ signMask);
    for (int index = start, digitsEnd = findSignificantEnd(); index < digitsEnd; index++) {
      output.writeByte(bytes[index] ^ signMask);
    }
    output.writeByte(signMask);
  }

  /** Compares scalars of jsonb, which may differ in the zeros that end a fraction. */
  public boolean equalsScalar(JsonValue other) {
    return Arrays.equals(
        bytes, start, findSignificantEnd(), other.bytes, other.start, other.findSignificantEnd());
  }

  private int findSignificantEnd() {
    int point = getKind() == Kind.NUMBER ? findPoint() : end;
    int index = end;
    while (index > point && (bytes[index - 1] == '0' || bytes[index - 1] == '.')) {
      index--;
    }
    return index;
  }

  private int findPoint() {
    int index = start;
    while (index < end && bytes[index] != '.') {
      index++;
    }
    return index;
  }

  private static int skipSeparators(byte[] bytes, int index) {
    while (bytes[index] <= ' ' || bytes[index] == ',' || bytes[index] == ':') {
      index++;
    }
    return index;
  }

  private static final class MemberIterator implements Iterator<Member> {
    private final JsonValue container;
    private final byte[] bytes;
    private int position;
    private int index;

    MemberIterator(JsonValue container) {
      this.container = container;
      bytes = container.bytes;
      position = skipSeparators(bytes, container.start + 1);
    }

    @Override
    public boolean hasNext() {
      return position < container.end - 1;
    }

    @Override
    public Member next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      int memberStart = position;
      Member member = new Member(index++, container.isObject() ? readValue() : NULL, readValue());
      WorkMeter.addWork((long) MEMBER_WORK_UNITS + position - memberStart);
      return member;
    }

    private JsonValue readValue() {
      int valueEnd = position;
      int reportedEnd = position;
      int depth = 0;
      do {
        switch (bytes[valueEnd++]) {
          case '"' -> valueEnd = skipString(valueEnd);
          case '{', '[' -> depth++;
          case '}', ']' -> depth--;
          default -> {}
        }
        if (valueEnd - reportedEnd > WORK_INTERVAL_BYTES) {
          WorkMeter.addWork(WORK_INTERVAL_BYTES);
          reportedEnd = valueEnd;
        }
      } while (depth > 0 || !endsValue(bytes[valueEnd]));
      JsonValue value = new JsonValue(bytes, position, valueEnd, container.isNormalized);
      position = skipSeparators(bytes, valueEnd);
      return value;
    }

    private int skipString(int offset) {
      for (byte next = bytes[offset++]; next != '"'; next = bytes[offset++]) {
        if (next == '\\') {
          offset++;
        }
      }
      return offset;
    }

    private static boolean endsValue(byte next) {
      return next == ',' || next == ':' || next == '}' || next == ']' || next <= ' ';
    }
  }
}
