package io.lepanto.common.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Utf8;
import java.util.HexFormat;

/** Escapes and unescapes the strings of JSON. */
final class JsonStrings {
  static final String ESCAPE_LETTERS = "\"\\bfnrt/";

  /** The characters of {@link #ESCAPE_LETTERS}, by position. */
  private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t/";

  private static final int ESCAPE_WORK_UNITS = 4;

  private JsonStrings() {}

  /** Writes the UTF-8 {@code text} in quotes. */
  static void writeString(byte[] text, BinaryWriter output) {
    output.writeByte('"');
    int runStart = 0;
    for (int index = 0; index < text.length; index++) {
      byte next = text[index];
      if (next == '"' || next == '\\' || (next >= 0 && next < ' ')) {
        WorkMeter.addWork((long) ESCAPE_WORK_UNITS + index - runStart);
        output.writeRawBytes(text, runStart, index - runStart);
        runStart = index + 1;
        output.writeByte('\\');
        int letterIndex = ESCAPED_CHARACTERS.indexOf(next);
        if (letterIndex >= 0) {
          output.writeByte(ESCAPE_LETTERS.charAt(letterIndex));
        } else {
          ("u00" + HexFormat.of().toHexDigits(next)).chars().forEach(output::writeByte);
        }
        JsonParser.checkLength(output);
      }
    }
    output.writeRawBytes(text, runStart, text.length - runStart);
    output.writeByte('"');
  }

  /** Returns the text of the validated range between the quotes of a string. */
  static ByteString decodeString(byte[] bytes, int start, int end) {
    if (Utf8.countByte(bytes, start, end, (byte) '\\') == 0) {
      return ByteString.copyOf(bytes, start, end - start);
    }
    BinaryWriter output = new BinaryWriter();
    int index = start;
    while (index < end) {
      if (bytes[index] != '\\') {
        output.writeByte(bytes[index++]);
        continue;
      }
      WorkMeter.addWork(ESCAPE_WORK_UNITS);
      if (bytes[index + 1] == 'u') {
        index = decodeCodePoint(bytes, index, output);
      } else {
        output.writeByte(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(bytes[index + 1])));
        index += 2;
      }
    }
    return ByteString.wrap(output.toByteArray());
  }

  /** Decodes the escape or the surrogate pair at {@code index}, and returns the index after it. */
  private static int decodeCodePoint(byte[] bytes, int index, BinaryWriter output) {
    StringBuilder units = new StringBuilder();
    do {
      units.append((char) HexFormat.fromHexDigits(new String(bytes, index + 2, 4, UTF_8)));
      index += 6;
    } while (units.length() == 1
        && Character.isHighSurrogate(units.charAt(0))
        && bytes[index] == '\\'
        && bytes[index + 1] == 'u');
    int codePoint = units.codePointAt(0);
    if (codePoint == 0) {
      throw new DatabaseException(
              SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
          .withField(ErrorField.DETAIL, "Text cannot contain the code point 0.");
    } else if (Character.getType(codePoint) == Character.SURROGATE) {
      throw JsonParser.createSyntaxError("A Unicode surrogate is not part of a pair.");
    }
    byte[] encoded = units.toString().getBytes(UTF_8);
    output.writeRawBytes(encoded, 0, encoded.length);
    return index;
  }
}
