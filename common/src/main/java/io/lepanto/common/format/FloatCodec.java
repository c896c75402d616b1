package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The formats of real and double precision. Output has the fewest digits that read back. */
final class FloatCodec extends LongCodec {
  /** A decimal number. Group 1 is the significand. */
  static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");

  /** Matches NaN, or in group 1 an infinity. */
  static final Pattern SPECIAL_VALUE = Pattern.compile("(?i)[+-]?(?:nan|(inf(?:inity)?))");

  private static final int MIN_FIXED_EXPONENT = -4;

  private final boolean isReal;

  FloatCodec(DataType type) {
    super(type);
    isReal = type.kind() == TypeKind.REAL;
  }

  @Override
  long parseLong(byte[] source, int offset, int length) {
    String text = Formats.decodeText(source, offset, length).trim();
    Matcher number = NUMBER.matcher(text);
    if (!number.matches()) {
      Matcher special = SPECIAL_VALUE.matcher(text);
      if (!special.matches()) {
        throw createSyntaxError(source, offset, length);
      }
      double infinity = text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
      return Values.encodeDouble(special.group(1) == null ? Double.NaN : infinity);
    }
    double value = isReal ? Float.parseFloat(text) : Double.parseDouble(text);
    if (Double.isInfinite(value)
        || (value == 0 && number.group(1).chars().anyMatch(digit -> digit > '0'))) {
      throw new DatabaseException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "\"%s\" is out of range for type %s".formatted(text, type));
    }
    return Values.encodeDouble(value);
  }

  @Override
  void formatLong(long encoded, BinaryWriter output) {
    double value = Values.decodeDouble(encoded);
    String javaText = isReal ? Float.toString((float) value) : Double.toString(value);
    if (!Double.isFinite(value)) {
      Formats.writeAscii(javaText, output);
      return;
    }
    BigDecimal decimal = new BigDecimal(javaText).stripTrailingZeros();
    if (decimal.precision() == 2) {
      // The JDK prints at least two digits, although one may identify a subnormal value.
      BigDecimal digit = decimal.round(new MathContext(1));
      decimal = (isReal ? digit.floatValue() : digit.doubleValue()) == value ? digit : decimal;
    }
    if (Math.abs(value) >= (isReal ? 0x1p24 : 0x1p53)) {
      decimal = avoidMidpoints(decimal, value);
    }
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= MIN_FIXED_EXPONENT && exponent < (isReal ? 6 : 15)) {
      Formats.writeAscii(decimal.toPlainString(), output);
    } else {
      Formats.writeAscii(decimal.scaleByPowerOfTen(-exponent).toPlainString(), output);
      Formats.writeAscii(exponent < 0 ? "e-" : "e+", output);
      Formats.writeDigits(exponent, 2, output);
    }
  }

  /**
   * Adds digits while {@code decimal} is halfway to a neighbor of {@code value}. The JDK accepts
   * such a text if rounding to even reads it back, and PostgreSQL does not.
   */
  private BigDecimal avoidMidpoints(BigDecimal decimal, double value) {
    BigDecimal exact = new BigDecimal(value);
    BigDecimal result = decimal;
    for (int digitCount = decimal.precision() + 1; isMidpoint(result, exact); digitCount++) {
      result =
          exact.round(new MathContext(digitCount, RoundingMode.HALF_EVEN)).stripTrailingZeros();
    }
    return result;
  }

  private boolean isMidpoint(BigDecimal decimal, BigDecimal exact) {
    BigDecimal mirrored = decimal.add(decimal).subtract(exact);
    double neighbor = isReal ? mirrored.floatValue() : mirrored.doubleValue();
    return decimal.compareTo(exact) != 0
        && Double.isFinite(neighbor)
        && new BigDecimal(neighbor).compareTo(mirrored) == 0;
  }

  @Override
  long decodeBinary(long bits) {
    return Values.encodeDouble(
        isReal ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits));
  }

  @Override
  long encodeBinary(long encoded) {
    double value = Values.decodeDouble(encoded);
    return isReal ? Float.floatToIntBits((float) value) : Double.doubleToLongBits(value);
  }
}
