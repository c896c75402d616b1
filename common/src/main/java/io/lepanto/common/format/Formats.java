package io.lepanto.common.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The primitives that the codecs share: ASCII digits and big-endian integers. */
final class Formats {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Formats() {}

  static String decodeText(byte[] source, int offset, int length) {
    Utf8.validate(source, offset, length);
    return new String(source, offset, length, UTF_8);
  }

  static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the index of the first byte in {@code [offset, end)} that is not white space. */
  static int skipSpaces(byte[] source, int offset, int end) {
    while (offset < end && isSpace(source[offset])) {
      offset++;
    }
    return offset;
  }

  /** Returns the value of exactly {@code digitCount} digits, or -1 if a byte is not a digit. */
  static int readDigits(byte[] source, int offset, int digitCount) {
    int value = 0;
    for (int index = offset; index < offset + digitCount; index++) {
      if (!isDigit(source[index])) {
        return -1;
      }
      value = value * 10 + source[index] - '0';
    }
    return value;
  }

  static void writeAscii(String text, BinaryWriter output) {
    int offset = output.reserveBytes(text.length());
    byte[] buffer = output.getBuffer();
    for (int index = 0; index < text.length(); index++) {
      buffer[offset + index] = (byte) text.charAt(index);
    }
  }

  /** Writes the magnitude of {@code value}, padded with zeros to {@code minimumDigits}. */
  static void writeDigits(long value, int minimumDigits, BinaryWriter output) {
    int digitCount = 1;
    for (long remaining = value / 10; remaining != 0; remaining /= 10) {
      digitCount++;
    }
    digitCount = Math.max(digitCount, minimumDigits);
    int offset = output.reserveBytes(digitCount);
    byte[] buffer = output.getBuffer();
    for (int index = offset + digitCount - 1; index >= offset; index--) {
      buffer[index] = (byte) ('0' + Math.abs(value % 10));
      value /= 10;
    }
  }

  /** Writes the magnitude of {@code microseconds} as {@code hh:mm:ss[.ffffff]}. */
  static void writeTime(long microseconds, BinaryWriter output) {
    writeDigits(microseconds / DateTimes.MICROS_PER_HOUR, 2, output);
    output.writeByte(':');
    writeDigits(microseconds / DateTimes.MICROS_PER_MINUTE % 60, 2, output);
    output.writeByte(':');
    writeDigits(microseconds / DateTimes.MICROS_PER_SECOND % 60, 2, output);
    long fraction = microseconds % DateTimes.MICROS_PER_SECOND;
    if (fraction != 0) {
      int digitCount = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        digitCount--;
      }
      output.writeByte('.');
      writeDigits(fraction, digitCount, output);
    }
  }

  /** Reads a signed integer of {@code byteCount} bytes. */
  static long readBigEndian(byte[] source, int offset, int byteCount) {
    if (offset + Long.BYTES <= source.length) {
      return (long) LONG.get(source, offset) >> (Long.SIZE - Byte.SIZE * byteCount);
    }
    long value = source[offset];
    for (int index = offset + 1; index < offset + byteCount; index++) {
      value = value << Byte.SIZE | (source[index] & 0xff);
    }
    return value;
  }

  static void writeBigEndian(long value, int byteCount, BinaryWriter output) {
    int offset = output.reserveBytes(byteCount);
    byte[] buffer = output.getBuffer();
    for (int index = offset + byteCount - 1; index >= offset; index--) {
      buffer[index] = (byte) value;
      value >>= Byte.SIZE;
    }
  }
}
