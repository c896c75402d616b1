package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Interval;
import java.nio.ByteBuffer;

/** The formats of interval. Text input may also be ISO 8601, and output is in postgres style. */
final class IntervalCodec extends TypeCodec {
  private static final int BINARY_LENGTH = 16;

  IntervalCodec(DataType type) {
    super(type);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    String text = Formats.decodeText(source, offset, length);
    try {
      return IntervalParser.parseInterval(text).encode();
    } catch (DateTimeSyntaxException _) {
      throw createSyntaxError(text);
    } catch (ArithmeticException _) {
      throw new DatabaseException(
          SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
  }

  @Override
  public Object parseBinary(byte[] source, int offset, int length) {
    if (length != BINARY_LENGTH) {
      throw createBinaryError(length);
    }
    ByteBuffer input = ByteBuffer.wrap(source, offset, length);
    long microseconds = input.getLong();
    int days = input.getInt();
    return Interval.create(input.getInt(), days, microseconds).encode();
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
