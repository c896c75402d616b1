package io.lepanto.common.format;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.TimeField;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The formats of interval. Text input may also be ISO 8601, and output is in postgres style. */
final class IntervalCodec extends TypeCodec {
  private static final int BINARY_LENGTH = 16;
  private static final int MAX_TEXT_LENGTH = 256;
  private static final String NUMBER = "([+-]?\\s*(?:\\d+\\.?\\d*|\\.\\d+))";

  /** A time (groups 1 to 4), years and months (5 to 7), or a quantity and its unit (8 and 9). */
  private static final Pattern FIELD =
      Pattern.compile(
          "\\G[\\s,]*(?:([+-]?)(\\d+):(\\d+)(?::(\\d+\\.?\\d*))?|([+-]?)(\\d+)-(\\d+)|"
              + NUMBER
              + "\\s*([a-z]*))");

  private static final Pattern ISO_8601 =
      Pattern.compile(
          "p(?=.)(?:#y)?(?:#m)?(?:#w)?(?:#d)?(?:t(?:#h)?(?:#m)?(?:#s)?)?".replace("#", NUMBER));

  private static final List<String> ISO_8601_UNITS =
      List.of("year", "month", "week", "day", "hour", "minute", "second");

  IntervalCodec(DataType type) {
    super(type);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    String text = Formats.decodeText(source, offset, length);
    try {
      Interval interval =
          length > MAX_TEXT_LENGTH ? null : parseInterval(text.trim().toLowerCase(Locale.ROOT));
      if (interval == null) {
        throw createSyntaxError(text);
      }
      return interval.encode();
    } catch (ArithmeticException _) {
      throw new DatabaseException(
          SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
  }

  private static @Nullable Interval parseInterval(String text) {
    Map<TimeField, BigDecimal> quantities = new EnumMap<>(TimeField.class);
    boolean isNegated = text.endsWith(" ago");
    Matcher iso = ISO_8601.matcher(text);
    if (iso.matches()) {
      for (int index = 0; index < ISO_8601_UNITS.size(); index++) {
        if (iso.group(index + 1) != null) {
          addQuantity(quantities, ISO_8601_UNITS.get(index), iso.group(index + 1));
        }
      }
    } else if (!parseFields(
        text.substring(text.startsWith("@") ? 1 : 0, text.length() - (isNegated ? 4 : 0)).trim(),
        quantities)) {
      return null;
    }
    Interval sum = Interval.ZERO;
    for (Map.Entry<TimeField, BigDecimal> quantity : quantities.entrySet()) {
      sum =
          sum.add(multiplyUnit(requireNonNull(quantity.getKey().getLength()), quantity.getValue()));
    }
    return isNegated ? sum.negate() : sum;
  }

  /** Collects the quantity of each unit, and returns whether the syntax is valid. */
  private static boolean parseFields(String text, Map<TimeField, BigDecimal> quantities) {
    Matcher field = FIELD.matcher(text);
    boolean isValid = !text.isEmpty();
    for (int end = 0; isValid && end < text.length(); end = field.end()) {
      if (!field.find()) {
        return false;
      } else if (field.group(2) != null) {
        String seconds = Objects.requireNonNullElse(field.group(4), "0");
        if (Double.parseDouble(field.group(3)) >= 60 || Double.parseDouble(seconds) >= 61) {
          throw new ArithmeticException("minutes or seconds are out of range");
        }
        isValid =
            addQuantity(quantities, "hour", field.group(1) + field.group(2))
                && addQuantity(quantities, "minute", field.group(1) + field.group(3))
                && addQuantity(quantities, "second", field.group(1) + seconds);
      } else if (field.group(6) != null) {
        isValid =
            addQuantity(quantities, "year", field.group(5) + field.group(6))
                && addQuantity(quantities, "month", field.group(5) + field.group(7));
      } else {
        String defaultUnit = text.indexOf(':', field.end()) >= 0 ? "day" : "second";
        String unit = field.group(9).isEmpty() ? defaultUnit : field.group(9);
        isValid = addQuantity(quantities, unit, field.group(8));
      }
    }
    return isValid;
  }

  /** Returns false if {@code unitName} is not a unit or already has a quantity. */
  private static boolean addQuantity(
      Map<TimeField, BigDecimal> quantities, String unitName, String quantity) {
    TimeField unit = TimeField.findByName(unitName);
    return unit != null
        && unit != TimeField.QUARTER
        && unit.getLength() != null
        && quantities.put(unit, new BigDecimal(quantity.replaceAll("\\s", ""))) == null;
  }

  private static Interval multiplyUnit(Interval unit, BigDecimal quantity) {
    BigDecimal months = quantity.multiply(BigDecimal.valueOf(unit.months()));
    if (unit.months() > 1) {
      months = months.setScale(0, RoundingMode.HALF_EVEN);
    }
    BigDecimal days =
        carryFraction(months, Interval.DAYS_PER_MONTH)
            .add(quantity.multiply(BigDecimal.valueOf(unit.days())));
    BigDecimal microseconds =
        carryFraction(days, DateTimes.MICROS_PER_DAY)
            .add(quantity.multiply(BigDecimal.valueOf(unit.microseconds())));
    return new Interval(
        months.toBigInteger().intValueExact(),
        days.toBigInteger().intValueExact(),
        microseconds.setScale(0, RoundingMode.HALF_DOWN).longValueExact());
  }

  private static BigDecimal carryFraction(BigDecimal quantity, long factor) {
    return quantity.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(factor));
  }

  @Override
  public Object parseBinary(byte[] source, int offset, int length) {
    if (length != BINARY_LENGTH) {
      throw createBinaryError(length);
    }
    ByteBuffer input = ByteBuffer.wrap(source, offset, length);
    long microseconds = input.getLong();
    int days = input.getInt();
    return new Interval(input.getInt(), days, microseconds).encode();
  }

  @Override
  public void formatText(Object value, BinaryWriter output) {
    Interval interval = Interval.decode((ByteString) value);
    int[] quantities = {
      interval.months() / Interval.MONTHS_PER_YEAR,
      interval.months() % Interval.MONTHS_PER_YEAR,
      interval.days()
    };
    String[] units = {" year", " mon", " day"};
    String separator = "";
    String plusSign = "";
    for (int index = 0; index < quantities.length; index++) {
      int quantity = quantities[index];
      if (quantity != 0) {
        Formats.writeAscii(separator + (quantity > 0 ? plusSign : "") + quantity, output);
        Formats.writeAscii(units[index] + (quantity == 1 ? "" : "s"), output);
        separator = " ";
        plusSign = quantity < 0 ? "+" : "";
      }
    }
    if (interval.microseconds() != 0 || separator.isEmpty()) {
      Formats.writeAscii(separator + (interval.microseconds() < 0 ? "-" : plusSign), output);
      Formats.writeTime(interval.microseconds(), output);
    }
  }

  @Override
  public void formatBinary(Object value, BinaryWriter output) {
    Interval interval = Interval.decode((ByteString) value);
    Formats.writeBigEndian(interval.microseconds(), Long.BYTES, output);
    Formats.writeBigEndian(interval.days(), Integer.BYTES, output);
    Formats.writeBigEndian(interval.months(), Integer.BYTES, output);
  }
}
