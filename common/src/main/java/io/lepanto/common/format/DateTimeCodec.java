package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.type.TypeKind;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The formats of date, timestamp and timestamptz, with DateStyle {@code ISO, MDY}. */
final class DateTimeCodec extends LongCodec {
  private static final long NOT_ISO = Long.MIN_VALUE;
  private static final int DATE_LENGTH = "2000-01-01".length();
  private static final int TIME_LENGTH = "00:00:00".length();
  private static final int SECONDS_LENGTH = "2000-01-01 00:00:00".length();

  private static final int FRACTION_DIGITS = 6;

  private final SessionZone timeZone;
  private final boolean isDate;
  private final long infinity;

  DateTimeCodec(DataType type, SessionZone timeZone) {
    super(type);
    this.timeZone = timeZone;
    isDate = type.kind() == TypeKind.DATE;
    infinity = isDate ? DateTimes.INFINITE_DATE : DateTimes.INFINITE_TIMESTAMP;
  }

  @Override
  long parseLong(byte[] source, int offset, int length) {
    int localLength = length - measureOffset(source, offset, length);
    ZoneId zone =
        localLength == length
            ? timeZone.id()
            : parseOffset(source, offset + localLength, length - localLength);
    long local = parseIso(source, offset, localLength);
    if (local != NOT_ISO && zone != null) {
      return isDate ? DateTimes.convertTimestampToDate(local) : finishTimestamp(local, zone);
    }
    String text = Formats.decodeText(source, offset, length);
    try {
      return convertFields(new DateTimeParser(text, timeZone));
    } catch (DateTimeSyntaxException _) {
      throw createSyntaxError(text);
    } catch (ArithmeticException | DateTimeException _) {
      throw DateTimes.createFieldRangeError(text);
    }
  }

  private long convertFields(DateTimeParser fields) {
    String constant = fields.getConstant();
    if (constant != null) {
      return switch (constant) {
        case "epoch" -> isDate ? -DateTimes.EPOCH_DAY : DateTimes.convertUnixMicros(0);
        case "-infinity" -> ~infinity;
        default -> infinity;
      };
    }
    long timeMicros = fields.getTimeMicros();
    if (isDate) {
      return DateTimes.checkDate(fields.getDate());
    }
    long local = DateTimes.createLocalTimestamp(fields.getDate(), timeMicros);
    return DateTimes.applyPrecision(
        type.kind() == TypeKind.TIMESTAMPTZ
            ? fields.getZone().convertToInstant(local)
            : DateTimes.checkTimestamp(local),
        type);
  }

  private long finishTimestamp(long local, ZoneId zone) {
    return DateTimes.applyPrecision(
        type.kind() == TypeKind.TIMESTAMPTZ ? DateTimes.convertToInstant(local, zone) : local,
        type);
  }

  /** Returns the length of a timestamp's final Z, +hh or +hh:mm, as drivers send it, or 0. */
  private static int measureOffset(byte[] source, int offset, int length) {
    for (int index = length - 1; index >= SECONDS_LENGTH; index--) {
      byte next = source[offset + index];
      if (next == '+' || next == '-' || next == 'Z') {
        return length - index;
      }
    }
    return 0;
  }

  /** Returns null unless the range is a valid offset in one of those forms. */
  private static @Nullable ZoneId parseOffset(byte[] source, int offset, int length) {
    if (source[offset] == 'Z') {
      return length == 1 ? ZoneOffset.UTC : null;
    }
    boolean hasMinutes = length == "+00:00".length() && source[offset + 3] == ':';
    int hours =
        hasMinutes || length == "+00".length() ? Formats.readDigits(source, offset + 1, 2) : -1;
    int minutes = hasMinutes ? Formats.readDigits(source, offset + 4, 2) : 0;
    return hours < 0 || hours > TimeZones.MAX_OFFSET_HOURS || minutes < 0 || minutes > 59
        ? null
        : ZoneOffset.ofTotalSeconds((hours * 60 + minutes) * (source[offset] == '-' ? -60 : 60));
  }

  /** Returns the timestamp of a valid {@code yyyy-mm-dd[ hh:mm:ss[.ffffff]]}, or NOT_ISO. */
  private static long parseIso(byte[] source, int offset, int length) {
    if (length < DATE_LENGTH || source[offset + 4] != '-' || source[offset + 7] != '-') {
      return NOT_ISO;
    }
    int year = Formats.readDigits(source, offset, 4);
    int month = Formats.readDigits(source, offset + 5, 2);
    int day = Formats.readDigits(source, offset + 8, 2);
    long time = length == DATE_LENGTH ? 0 : -1;
    if (time < 0 && (source[offset + DATE_LENGTH] == ' ' || source[offset + DATE_LENGTH] == 'T')) {
      time = parseIsoTime(source, offset + DATE_LENGTH + 1, length - DATE_LENGTH - 1);
    }
    if (year < 1 || time < 0) {
      return NOT_ISO;
    }
    try {
      return DateTimes.encodeDate(LocalDate.of(year, month, day)) * DateTimes.MICROS_PER_DAY + time;
    } catch (DateTimeException _) {
      return NOT_ISO;
    }
  }

  /** Returns the microseconds of a valid {@code hh:mm:ss[.ffffff]}, or -1. */
  static long parseIsoTime(byte[] source, int offset, int length) {
    int fractionDigits = Math.max(0, length - TIME_LENGTH - 1);
    if (length < TIME_LENGTH
        || fractionDigits > FRACTION_DIGITS
        || source[offset + 2] != ':'
        || source[offset + 5] != ':'
        || (length > TIME_LENGTH && source[offset + TIME_LENGTH] != '.')) {
      return -1;
    }
    int hour = Formats.readDigits(source, offset, 2);
    int minute = Formats.readDigits(source, offset + 3, 2);
    int second = Formats.readDigits(source, offset + 6, 2);
    int fraction = Formats.readDigits(source, offset + TIME_LENGTH + 1, fractionDigits);
    if ((hour | minute | second | fraction) < 0 || hour > 23 || minute > 59 || second > 59) {
      return -1;
    }
    return ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND
        + fraction * Numerics.getPowerOfTen(FRACTION_DIGITS - fractionDigits);
  }

  @Override
  void formatLong(long value, BinaryWriter output) {
    if (value == infinity || value == ~infinity) {
      Formats.writeAscii(value > 0 ? "infinity" : "-infinity", output);
      return;
    }
    boolean hasZone = type.kind() == TypeKind.TIMESTAMPTZ;
    int offsetSeconds = hasZone ? DateTimes.getOffsetSeconds(value, timeZone.id()) : 0;
    long local = value + offsetSeconds * DateTimes.MICROS_PER_SECOND;
    LocalDate date = DateTimes.decodeDate(isDate ? value : DateTimes.convertTimestampToDate(local));
    Formats.writeDigits(date.getYear() > 0 ? date.getYear() : 1L - date.getYear(), 4, output);
    output.writeByte('-');
    Formats.writeDigits(date.getMonthValue(), 2, output);
    output.writeByte('-');
    Formats.writeDigits(date.getDayOfMonth(), 2, output);
    if (!isDate) {
      output.writeByte(' ');
      Formats.writeTime(Math.floorMod(local, DateTimes.MICROS_PER_DAY), output);
    }
    if (hasZone) {
      writeOffset(offsetSeconds, output);
    }
    if (date.getYear() <= 0) {
      Formats.writeAscii(" BC", output);
    }
  }

  private static void writeOffset(int seconds, BinaryWriter output) {
    output.writeByte(seconds < 0 ? '-' : '+');
    Formats.writeDigits(seconds / 3600, 2, output);
    if (seconds % 3600 != 0) {
      output.writeByte(':');
      Formats.writeDigits(seconds / 60 % 60, 2, output);
    }
    if (seconds % 60 != 0) {
      output.writeByte(':');
      Formats.writeDigits(seconds % 60, 2, output);
    }
  }

  @Override
  long decodeBinary(long bits) {
    if (bits == infinity || bits == ~infinity) {
      return bits;
    }
    return isDate
        ? DateTimes.checkDate(bits)
        : DateTimes.applyPrecision(DateTimes.checkTimestamp(bits), type);
  }
}
