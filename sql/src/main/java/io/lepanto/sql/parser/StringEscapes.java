package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the backslash escapes of an {@code E'...'} constant. */
final class StringEscapes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
              + "|(?<unicode>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);

  private StringEscapes() {}

  /** Returns the value of the constant at {@code position} that encloses {@code content}. */
  static String decodeEscapes(String content, int position) {
    // Octal and hexadecimal escapes denote bytes, so several of them can form one character.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(content);
    int index = 0;
    while (escape.find()) {
      bytes.writeBytes(content.substring(index, escape.start()).getBytes(StandardCharsets.UTF_8));
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else {
        bytes.writeBytes(decodeCharacter(escape, position).getBytes(StandardCharsets.UTF_8));
      }
      index = escape.end();
    }
    bytes.writeBytes(content.substring(index).getBytes(StandardCharsets.UTF_8));
    return decodeUtf8(bytes.toByteArray());
  }

  private static String decodeCharacter(Matcher escape, int position) {
    if (escape.group("high") != null) {
      return Character.toString(
          Character.toCodePoint(
              (char) Integer.parseInt(escape.group("high"), 16),
              (char) Integer.parseInt(escape.group("low"), 16)));
    }
    if (escape.group("unicode") != null) {
      int codePoint = Integer.parseUnsignedInt(escape.group("unicode").substring(1), 16);
      if (codePoint <= 0
          || !Character.isValidCodePoint(codePoint)
          || Character.getType(codePoint) == Character.SURROGATE) {
        throw new DatabaseException(
                SqlState.SYNTAX_ERROR,
                "invalid Unicode escape value at or near \"" + escape.group() + "\"")
            .withPosition(position);
      }
      return Character.toString(codePoint);
    }
    String character = escape.group("other");
    return switch (character) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" ->
          throw new DatabaseException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape")
              .withPosition(position);
      default -> character;
    };
  }

  private static String decodeUtf8(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    String value;
    try {
      value = StandardCharsets.UTF_8.newDecoder().decode(input).toString();
    } catch (CharacterCodingException e) {
      throw createEncodingError(bytes[input.position()]);
    }
    if (value.indexOf('\0') >= 0) {
      throw createEncodingError((byte) 0);
    }
    return value;
  }

  private static DatabaseException createEncodingError(byte invalidByte) {
    return new DatabaseException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": 0x%02x".formatted(invalidByte));
  }
}
