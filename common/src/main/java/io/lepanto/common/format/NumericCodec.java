package io.lepanto.common.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * The formats of numeric. NaN and the infinities are not supported.
 *
 * <pre>
 * binary = groupCount:u16 weight:i16 sign:u16 scale:u16 group:u16*
 * </pre>
 *
 * A group is a digit in base 10,000, and the weight is the exponent of the first.
 */
final class NumericCodec extends TypeCodec {
  private static final int HEADER_BYTES = 8;
  private static final int NEGATIVE_SIGN = 0x4000;
  private static final int GROUP_BASE = 10_000;
  private static final int MAX_TEXT_LENGTH = Numerics.MAX_INTEGER_DIGITS + Numerics.MAX_SCALE + 16;

  NumericCodec(DataType type) {
    super(type);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    String text = NumberSyntax.convertToDecimal(Formats.decodeText(source, offset, length).trim());
    if (!FloatCodec.NUMBER.matcher(text).matches()) {
      throw FloatCodec.SPECIAL_VALUE.matcher(text).matches()
          ? DatabaseException.createUnsupported("numeric value " + text)
          : createSyntaxError(source, offset, length);
    } else if (text.length() > MAX_TEXT_LENGTH) {
      throw Numerics.createOverflowError();
    }
    try {
      Numerics.addArithmeticWork(text.length());
      return Numerics.applyModifiers(Numerics.checkLimits(new BigDecimal(text)), type);
    } catch (NumberFormatException _) {
      throw Numerics.createOverflowError();
    }
  }

  @Override
  public void parseText(byte[] source, int offset, int length, ColumnVector target, int index) {
    if (!parseCompact(source, offset, length, (DecimalVector) target, index)) {
      super.parseText(source, offset, length, target, index);
    }
  }

  /** Parses a plain decimal that fits a long and needs no rounding; returns false for any other. */
  private boolean parseCompact(
      byte[] source, int offset, int length, DecimalVector target, int targetIndex) {
    int end = offset + length;
    boolean isNegative = length > 0 && source[offset] == '-';
    long magnitude = 0;
    int digitCount = 0;
    int pointIndex = -1;
    for (int index = isNegative ? offset + 1 : offset; index < end; index++) {
      if (Formats.isDigit(source[index])) {
        magnitude = magnitude * 10 + source[index] - '0';
        digitCount++;
      } else if (source[index] == '.' && pointIndex < 0) {
        pointIndex = index;
      } else {
        return false;
      }
    }
    int scale = pointIndex < 0 ? 0 : end - pointIndex - 1;
    boolean isConstrained = type.precision() != DataType.UNSPECIFIED;
    int padding = isConstrained ? type.scale() - scale : 0;
    int maxDigits =
        Math.min(Numerics.MAX_LONG_DIGITS, isConstrained ? type.precision() : Integer.MAX_VALUE);
    if (digitCount == 0 || padding < 0 || digitCount + padding > maxDigits) {
      return false;
    }
    magnitude *= Numerics.getPowerOfTen(padding);
    target.setUnscaled(targetIndex, isNegative ? -magnitude : magnitude, scale + padding);
    return true;
  }

  @Override
  public Object parseBinary(byte[] source, int offset, int length) {
    ByteBuffer input = ByteBuffer.wrap(source, offset, length);
    if (length < HEADER_BYTES || length != HEADER_BYTES + input.getChar() * Short.BYTES) {
      throw createBinaryError(length);
    }
    int weight = input.getShort();
    int sign = input.getChar();
    int scale = input.getChar();
    if (sign > Short.MAX_VALUE) {
      throw DatabaseException.createUnsupported("numeric value NaN or Infinity");
    } else if ((sign & ~NEGATIVE_SIGN) != 0 || scale > Numerics.MAX_SCALE) {
      throw createBinaryError(length);
    }
    Numerics.addArithmeticWork(2L * length);
    BinaryWriter digits = new BinaryWriter();
    Formats.writeAscii(sign == 0 ? "0" : "-0", digits);
    for (; input.hasRemaining(); weight--) {
      int group = input.getChar();
      if (group >= GROUP_BASE) {
        throw createBinaryError(length);
      }
      Formats.writeDigits(group, Numerics.DIGITS_PER_GROUP, digits);
    }
    BigDecimal value =
        new BigDecimal(new String(digits.getBuffer(), 0, digits.getSize(), UTF_8))
            .scaleByPowerOfTen((weight + 1) * Numerics.DIGITS_PER_GROUP)
            .setScale(scale, RoundingMode.DOWN);
    return Numerics.applyModifiers(Numerics.checkLimits(value), type);
  }

  @Override
  public void formatText(Object value, BinaryWriter output) {
    Formats.writeAscii(((BigDecimal) value).toPlainString(), output);
  }

  @Override
  public void formatText(ColumnVector source, int index, BinaryWriter output) {
    DecimalVector decimals = (DecimalVector) source;
    int scale = decimals.getScale();
    if (!decimals.isCompact() || scale > Numerics.MAX_LONG_DIGITS) {
      super.formatText(source, index, output);
      return;
    }
    long unscaledValue = decimals.getUnscaledValues()[index];
    if (unscaledValue < 0) {
      output.writeByte('-');
    }
    Formats.writeDigits(unscaledValue / Numerics.getPowerOfTen(scale), 1, output);
    if (scale > 0) {
      output.writeByte('.');
      Formats.writeDigits(unscaledValue % Numerics.getPowerOfTen(scale), scale, output);
    }
  }

  @Override
  public void formatBinary(Object value, BinaryWriter output) {
    BigDecimal decimal = (BigDecimal) value;
    int groupSize = Numerics.DIGITS_PER_GROUP;
    BigDecimal magnitude = decimal.abs().stripTrailingZeros();
    int alignedScale = Math.ceilDiv(magnitude.scale(), groupSize) * groupSize;
    String digits =
        decimal.signum() == 0 ? "" : magnitude.setScale(alignedScale).unscaledValue().toString();
    int groupCount = Math.ceilDiv(digits.length(), groupSize);
    Formats.writeBigEndian(groupCount, Short.BYTES, output);
    Formats.writeBigEndian(Numerics.getWeight(decimal), Short.BYTES, output);
    Formats.writeBigEndian(decimal.signum() < 0 ? NEGATIVE_SIGN : 0, Short.BYTES, output);
    Formats.writeBigEndian(Math.max(decimal.scale(), 0), Short.BYTES, output);
    for (int remaining = groupCount - 1; remaining >= 0; remaining--) {
      int end = digits.length() - remaining * groupSize;
      int group = Integer.parseInt(digits, Math.max(0, end - groupSize), end, 10);
      Formats.writeBigEndian(group, Short.BYTES, output);
    }
  }
}
