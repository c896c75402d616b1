package io.lepanto.common.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TypeOids;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The formats of one-dimensional arrays whose lower bound is 1.
 *
 * <pre>
 * binary = dimensionCount:i32 hasNull:i32 elementOid:i32 (size:i32 lowerBound:i32)? element*
 * element = length:i32 bytes, with length -1 for NULL
 * </pre>
 */
final class ArrayCodec extends TypeCodec {
  private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)\\A(?:null)?\\z|[\\s{},\"\\\\]");

  private final DataType elementType;
  private final TypeCodec elementCodec;

  ArrayCodec(DataType type, SessionZone timeZone) {
    super(type);
    elementType = Objects.requireNonNullElse(type.elementType(), DataType.UNKNOWN);
    elementCodec = TypeCodec.of(elementType, timeZone);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    String text = Formats.decodeText(source, offset, length).trim();
    if (type.isVector()) {
      text = "{" + text.replaceAll("\\s+", ",") + "}";
    }
    if (text.startsWith("[")) {
      throw DatabaseException.createUnsupported("an array with explicit bounds");
    } else if (!text.startsWith("{") || !text.endsWith("}")) {
      throw createMalformedError(text);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (!text.substring(1, text.length() - 1).isBlank()) {
      int index = 0;
      do {
        index = parseElement(text, index + 1, elements);
      } while (text.charAt(index) == ',');
      if (index != text.length() - 1) {
        throw createMalformedError(text);
      }
    }
    return ArrayValues.encode(elements);
  }

  /** Adds the element that starts at {@code index}, and returns the index of its terminator. */
  private int parseElement(String text, int index, List<@Nullable Object> elements) {
    StringBuilder element = new StringBuilder();
    int significantLength = 0;
    int quoteCount = 0;
    boolean isEscaped = false;
    for (; index < text.length(); index++) {
      char next = text.charAt(index);
      boolean isInQuotes = quoteCount == 1;
      if (!isInQuotes && (next == ',' || next == '}')) {
        break;
      } else if (!isInQuotes && Formats.isSpace(next)) {
        element.append(element.isEmpty() ? "" : next);
        continue;
      } else if (!isInQuotes && next == '{' && element.isEmpty()) {
        throw DatabaseException.createUnsupported("a multidimensional array");
      } else if (quoteCount == 2
          || (!isInQuotes && !element.isEmpty() && (next == '"' || next == '{'))) {
        throw createMalformedError(text);
      } else if (next == '"') {
        quoteCount++;
      } else if (next == '\\' && index + 1 < text.length()) {
        isEscaped = true;
        element.append(text.charAt(++index));
      } else {
        element.append(next);
      }
      significantLength = element.length();
    }
    String value = element.substring(0, significantLength);
    if (index == text.length() || (value.isEmpty() && quoteCount == 0)) {
      throw createMalformedError(text);
    }
    boolean isNull = quoteCount == 0 && !isEscaped && value.equalsIgnoreCase("null");
    AllocationMeter.reserveTemporaryObjects(elements.size());
    elements.add(isNull ? null : elementCodec.parseText(value));
    return index;
  }

  private static DatabaseException createMalformedError(String text) {
    return new DatabaseException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
  }

  @Override
  public Object parseBinary(byte[] source, int offset, int length) {
    ByteBuffer input = ByteBuffer.wrap(source, offset, length);
    int dimensionCount = readInt(input, length);
    readInt(input, length);
    int elementOid = readInt(input, length);
    if (elementOid != TypeOids.getOid(elementType)) {
      throw new DatabaseException(
          SqlState.DATATYPE_MISMATCH,
          "binary data has array element type %d instead of expected %d"
              .formatted(elementOid, TypeOids.getOid(elementType)));
    }
    int elementCount = dimensionCount == 0 ? 0 : readInt(input, length);
    if (dimensionCount != 0 && (dimensionCount != 1 || readInt(input, length) != 1)) {
      throw DatabaseException.createUnsupported(
          "an array with several dimensions or a lower bound other than 1");
    }
    List<@Nullable Object> elements = new ArrayList<>();
    while (elements.size() < elementCount) {
      int elementLength = readInt(input, length);
      if (elementLength < -1 || elementLength > input.remaining()) {
        throw createBinaryError(length);
      }
      elements.add(
          elementLength < 0
              ? null
              : elementCodec.parseBinary(source, input.position(), elementLength));
      input.position(input.position() + Math.max(elementLength, 0));
    }
    if (elementCount < 0 || input.hasRemaining()) {
      throw createBinaryError(length);
    }
    return ArrayValues.encode(elements);
  }

  private int readInt(ByteBuffer input, int totalLength) {
    if (input.remaining() < Integer.BYTES) {
      throw createBinaryError(totalLength);
    }
    return input.getInt();
  }

  @Override
  public void formatText(Object value, BinaryWriter output) {
    StringJoiner text = type.isVector() ? new StringJoiner(" ") : new StringJoiner(",", "{", "}");
    List<@Nullable Object> elements = ArrayValues.decode((ByteString) value);
    for (Object element : elements) {
      // The decoded elements, their texts and the joined text exist at once.
      AllocationMeter.reserveTemporaryObjects(2L * elements.size() + text.length() / Long.BYTES);
      text.add(element == null ? "NULL" : quoteElement(elementCodec.formatText(element)));
    }
    byte[] bytes = text.toString().getBytes(UTF_8);
    output.writeRawBytes(bytes, 0, bytes.length);
  }

  private static String quoteElement(String text) {
    return NEEDS_QUOTES.matcher(text).find()
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : text;
  }

  @Override
  public void formatBinary(Object value, BinaryWriter output) {
    List<@Nullable Object> elements = ArrayValues.decode((ByteString) value);
    Formats.writeBigEndian(elements.isEmpty() ? 0 : 1, Integer.BYTES, output);
    Formats.writeBigEndian(elements.contains(null) ? 1 : 0, Integer.BYTES, output);
    Formats.writeBigEndian(TypeOids.getOid(elementType), Integer.BYTES, output);
    if (!elements.isEmpty()) {
      Formats.writeBigEndian(elements.size(), Integer.BYTES, output);
      Formats.writeBigEndian(1, Integer.BYTES, output);
    }
    for (Object element : elements) {
      int lengthOffset = output.getSize();
      output.writeInt(-1);
      if (element != null) {
        elementCodec.formatBinary(element, output);
        int elementLength = output.getSize() - lengthOffset - Integer.BYTES;
        output.overwriteInt(lengthOffset, Integer.reverseBytes(elementLength));
      }
    }
  }
}
