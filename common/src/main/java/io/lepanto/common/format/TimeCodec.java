package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.SessionZone;
import java.time.DateTimeException;

/** The formats of time. Input may have a date and a zone, which are ignored. */
final class TimeCodec extends LongCodec {
  private final SessionZone timeZone;

  TimeCodec(DataType type, SessionZone timeZone) {
    super(type);
    this.timeZone = timeZone;
  }

  @Override
  long parseLong(byte[] source, int offset, int length) {
    long time = DateTimeCodec.parseIsoTime(source, offset, length);
    if (time >= 0) {
      return decodeBinary(time);
    }
    String text = Formats.decodeText(source, offset, length);
    try {
      return decodeBinary(DateTimeParser.parseTimeOfDay(text, timeZone));
    } catch (DateTimeSyntaxException _) {
      throw createSyntaxError(text);
    } catch (ArithmeticException | DateTimeException _) {
      throw DateTimes.createFieldRangeError(text);
    }
  }

  @Override
  void formatLong(long value, BinaryWriter output) {
    Formats.writeTime(value, output);
  }

  @Override
  long decodeBinary(long bits) {
    if (bits < 0 || bits > DateTimes.MICROS_PER_DAY) {
      throw new DatabaseException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
    }
    return DateTimes.applyPrecision(bits, type);
  }
}
