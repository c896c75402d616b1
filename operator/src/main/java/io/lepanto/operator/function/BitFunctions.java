package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;

/** The bit operators of integers. */
final class BitFunctions {
  private BitFunctions() {}

  static void define(Definitions functions) {
    for (DataType type : IntegerArithmetic.INTEGER_TYPES) {
      String name = TypeOids.getCatalogName(type);
      functions.defineLoop("&(T, T) T".replace("T", name), BitFunctions::computeAnd);
      functions.defineLoop("|(T, T) T".replace("T", name), BitFunctions::computeOr);
      functions.defineLoop("#(T, T) T".replace("T", name), BitFunctions::computeXor);
      functions.defineLoop("~(T) T".replace("T", name), LongKernel.createUnary(value -> ~value));
      defineShifts(functions, name, TypeOids.getLength(type) * Byte.SIZE);
    }
    functions.defineLoop("bit_count(int8) int8", BitFunctions::countBits);
    functions.define(
        "lepanto_parse_bits(text, int4) int8", call -> parseBits(call.getText(0), call.getInt(1)));
    functions.define(
        "lepanto_format_bits(int8, int4) text",
        call -> formatBits(call.getLong(0), call.getInt(1)));
    functions.define("to_hex(int4) text", call -> Integer.toHexString(call.getInt(0)));
    functions.define("to_hex(int8) text", call -> Long.toHexString(call.getLong(0)));
  }

  /** Returns the first {@code length} bits of a bit string, which is padded with zeros. */
  private static long parseBits(String text, int length) {
    boolean isHexadecimal = text.startsWith("x") || text.startsWith("X");
    boolean hasPrefix = isHexadecimal || text.startsWith("b") || text.startsWith("B");
    int digitBits = isHexadecimal ? 4 : 1;
    long alignedBits = 0;
    for (int index = hasPrefix ? 1 : 0, shift = Long.SIZE; index < text.length(); index++) {
      char character = text.charAt(index);
      int digit = character < 128 ? Character.digit(character, 1 << digitBits) : -1;
      if (digit < 0) {
        throw new DatabaseException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "\"%c\" is not a valid %s digit"
                .formatted(character, isHexadecimal ? "hexadecimal" : "binary"));
      }
      shift -= digitBits;
      alignedBits |= shift >= 0 ? (long) digit << shift : 0;
    }
    return alignedBits >>> (Long.SIZE - length);
  }

  private static String formatBits(long bits, int length) {
    char[] digits = new char[Math.clamp(length, 0, Long.SIZE)];
    for (int index = 0; index < digits.length; index++) {
      digits[index] = (bits >>> (digits.length - 1 - index) & 1) == 0 ? '0' : '1';
    }
    return new String(digits);
  }

  /** As in C, the distance is taken modulo the register width and shifted-out bits are lost. */
  private static void defineShifts(Definitions functions, String typeName, int bitCount) {
    int distanceMask = Math.max(bitCount, Integer.SIZE) - 1;
    int unusedBits = Long.SIZE - bitCount;
    functions.defineLoop(
        "<<(T, int4) T".replace("T", typeName),
        (values, distances, result, count) -> {
          for (int index = 0; index < count; index++) {
            long shifted = values[index] << (distances[index] & distanceMask);
            result[index] = (shifted << unusedBits) >> unusedBits;
          }
        });
    functions.defineLoop(
        ">>(T, int4) T".replace("T", typeName),
        (values, distances, result, count) -> {
          for (int index = 0; index < count; index++) {
            result[index] = values[index] >> (distances[index] & distanceMask);
          }
        });
  }

  private static void computeAnd(long[] left, long[] right, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = left[index] & right[index];
    }
  }

  private static void computeOr(long[] left, long[] right, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = left[index] | right[index];
    }
  }

  private static void computeXor(long[] left, long[] right, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = left[index] ^ right[index];
    }
  }

  private static void countBits(long[] values, long[] unused, long[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = Long.bitCount(values[index]);
    }
  }
}
