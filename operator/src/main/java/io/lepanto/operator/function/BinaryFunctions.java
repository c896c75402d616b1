package io.lepanto.operator.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.BytesVector;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** The functions of bytea, and the digests and encodings that convert to and from it. */
final class BinaryFunctions {
  private static final TypeCodec BYTEA_CODEC = TypeCodec.of(DataType.BYTEA, ZoneOffset.UTC);
  private static final String HEX_DIGITS = "0123456789abcdef";
  private static final int BASE64_LINE_LENGTH = 76;

  private BinaryFunctions() {}

  static void define(Definitions functions) {
    functions.define(
        "length octet_length(bytea) int4", call -> call.applyToBytes(0, (_, _, length) -> length));
    functions.define("bit_length(bytea) int4", call -> call.getBytes(0).length * Byte.SIZE);
    functions.define(
        "bit_count(bytea) int8", call -> BitSet.valueOf(call.getBytes(0)).cardinality());
    functions.define("substr substring(bytea, int4) bytea", call -> slice(call, Long.MAX_VALUE));
    functions.define(
        "substr substring(bytea, int4, int4) bytea",
        call -> slice(call, StringFunctions.getSubstringEnd(call)));
    functions.define(
        "position(bytea, bytea) int4",
        call ->
            StringFunctions.findText(
                    new String(call.getBytes(0), ISO_8859_1),
                    new String(call.getBytes(1), ISO_8859_1),
                    0)
                + 1);
    functions.define(
        "get_byte(bytea, int4) int4", call -> call.getBytes(0)[getByteIndex(call, 1)] & 0xff);
    functions.define(
        "get_bit(bytea, int8) int4",
        call -> (call.getBytes(0)[getByteIndex(call, Byte.SIZE)] >> (call.getInt(1) & 7)) & 1);
    functions.define(
        "set_byte(bytea, int4, int4) bytea",
        call -> {
          byte[] bytes = call.getBytes(0);
          bytes[getByteIndex(call, 1)] = (byte) call.getInt(2);
          return bytes;
        });
    for (String type : List.of("text", "bytea")) {
      defineDigest(functions, "md5(" + type + ") text", "MD5", true);
    }
    for (String bitCount : List.of("224", "256", "384", "512")) {
      defineDigest(functions, "sha" + bitCount + "(bytea) bytea", "SHA-" + bitCount, false);
    }
    functions.define("encode(bytea, text) text", call -> encode(call.getBytes(0), call.getText(1)));
    functions.define("decode(text, text) bytea", call -> decode(call.getText(0), call.getText(1)));
    functions.define("convert_to(text, text) bytea", BinaryFunctions::convertUtf8);
    functions.define("convert_from(bytea, text) text", BinaryFunctions::convertUtf8);
  }

  private static ByteString slice(Arguments call, long end) {
    byte[] bytes = call.getBytes(0);
    int from = Math.clamp(call.getLong(1) - 1, 0, bytes.length);
    return ByteString.copyOf(bytes, from, Math.clamp(end - 1, from, bytes.length) - from);
  }

  /** Returns the byte that argument 1 addresses, counting {@code unitsPerByte} to each. */
  private static int getByteIndex(Arguments call, int unitsPerByte) {
    long unitCount = (long) call.getBytes(0).length * unitsPerByte;
    long index = call.getLong(1);
    if (index < 0 || index >= unitCount) {
      throw new DatabaseException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "index %d out of valid range, 0..%d".formatted(index, unitCount - 1));
    }
    return (int) (index / unitsPerByte);
  }

  private static void defineDigest(
      Definitions functions, String declaration, String algorithm, boolean isHexadecimal) {
    functions.defineCostlyKernel(
        declaration,
        expression -> {
          MessageDigest digest = createDigest(algorithm);
          return RowKernel.create(
              expression,
              (call, result, row) -> {
                digest.update(call.readData(0), call.getStart(0), call.getLength(0));
                byte[] bytes = isHexadecimal ? formatHex(digest.digest()) : digest.digest();
                ((BytesVector) result).setBytes(row, bytes, 0, call.chargeResult(bytes.length));
              });
        });
  }

  private static byte[] formatHex(byte[] bytes) {
    byte[] digits = new byte[2 * bytes.length];
    for (int index = 0; index < bytes.length; index++) {
      digits[2 * index] = (byte) HEX_DIGITS.charAt(bytes[index] >> 4 & 15);
      digits[2 * index + 1] = (byte) HEX_DIGITS.charAt(bytes[index] & 15);
    }
    return digits;
  }

  private static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException _) {
      throw DatabaseException.createUnsupported("the digest " + algorithm + " on this JDK");
    }
  }

  private static String encode(byte[] bytes, String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" -> {
        String text =
            Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes);
        yield bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0
            ? text + "\n"
            : text;
      }
      case "escape" -> {
        StringBuilder text = new StringBuilder();
        for (byte value : bytes) {
          text.append(
              value <= 0
                  ? "\\%03o".formatted(value & 0xff)
                  : value == '\\' ? "\\\\" : (char) value);
        }
        yield text.toString();
      }
      default -> throw createFormatError(format);
    };
  }

  private static Object decode(String text, String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> BYTEA_CODEC.parseText("\\x" + text);
      // A leading character keeps the text from being read as hexadecimal.
      case "escape" -> {
        ByteString bytes = (ByteString) BYTEA_CODEC.parseText(" " + text);
        yield ByteString.copyOf(bytes.getBytes(), 1, bytes.getLength() - 1);
      }
      case "base64" -> {
        try {
          yield Base64.getDecoder().decode(text.replaceAll("\\s", ""));
        } catch (IllegalArgumentException failure) {
          throw new DatabaseException(
              SqlState.INVALID_PARAMETER_VALUE, "invalid base64 sequence: " + failure.getMessage());
        }
      }
      default -> throw createFormatError(format);
    };
  }

  private static DatabaseException createFormatError(String format) {
    return new DatabaseException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + format + "\"");
  }

  private static byte[] convertUtf8(Arguments call) {
    if (!call.getText(1).replace("-", "").equalsIgnoreCase("utf8")) {
      throw DatabaseException.createUnsupported("encoding \"" + call.getText(1) + "\"");
    }
    byte[] bytes = call.getBytes(0);
    Utf8.validate(bytes, 0, bytes.length);
    return bytes;
  }
}
