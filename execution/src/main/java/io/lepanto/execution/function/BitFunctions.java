package io.lepanto.execution.function;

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
    functions.define("to_hex(int4) text", call -> Integer.toHexString(call.getInt(0)));
    functions.define("to_hex(int8) text", call -> Long.toHexString(call.getLong(0)));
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
