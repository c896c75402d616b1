package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Numerics;

/** The formats of smallint, integer and bigint. */
final class IntegerCodec extends LongCodec {
  private final long maximum;

  IntegerCodec(DataType type) {
    super(type);
    maximum = Numerics.getMaximum(type.kind());
  }

  @Override
  long parseLong(byte[] source, int offset, int length) {
    int end = offset + length;
    int index = Formats.skipSpaces(source, offset, end);
    boolean isNegative = index < end && source[index] == '-';
    if (isNegative || (index < end && source[index] == '+')) {
      index++;
    }
    int firstDigitIndex = index;
    // The sum is negative because the negative range is the larger one.
    long negatedValue = 0;
    boolean overflows = false;
    for (; index < end && Formats.isDigit(source[index]); index++) {
      overflows |= negatedValue < Long.MIN_VALUE / 10;
      negatedValue = negatedValue * 10 - (source[index] - '0');
      overflows |= negatedValue > 0;
    }
    if (overflows || negatedValue < (isNegative ? ~maximum : -maximum)) {
      throw new DatabaseException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value \"%s\" is out of range for type %s"
              .formatted(Formats.decodeText(source, offset, length), type));
    }
    if (index == firstDigitIndex || Formats.skipSpaces(source, index, end) != end) {
      return parseOtherNotation(Formats.decodeText(source, offset, length));
    }
    return isNegative ? negatedValue : -negatedValue;
  }

  private long parseOtherNotation(String text) {
    String decimalText = NumberSyntax.convertToDecimal(text.trim());
    if (decimalText.equals(text.trim())) {
      throw createSyntaxError(text);
    }
    return (Long) parseText(decimalText);
  }

  @Override
  void decodeBinaryValues(long[] values, boolean[] nulls, int count) {
    // Every bit pattern is its own value.
  }

  @Override
  void formatLong(long value, BinaryWriter output) {
    if (value < 0) {
      output.writeByte('-');
    }
    Formats.writeDigits(value, 1, output);
  }
}
