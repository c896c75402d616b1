package io.lepanto.workload.sql;

import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.RowWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.postgresql.copy.CopyIn;

/** Streams rows in PostgreSQL's binary COPY format, through one reused buffer. */
final class BinaryCopyWriter implements RowWriter {
  private static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', -1, '\r', '\n', 0};
  private static final int MESSAGE_BYTES = 64 * 1024;
  private static final int MAX_ROW_BYTES = DatasetParameters.MAX_RECEIPT_BYTES + 1024;
  private static final long EPOCH_DAY_OF_2000 = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long EPOCH_MICROS_OF_2000 = TimeUnit.DAYS.toMicros(EPOCH_DAY_OF_2000);

  private static final int NUMERIC_DIGIT_COUNT = 5;
  private static final short NUMERIC_NEGATIVE_SIGN = 0x4000;

  private final CopyIn copy;
  private final ByteBuffer buffer = ByteBuffer.allocate(MESSAGE_BYTES + MAX_ROW_BYTES);
  private int rowOffset;
  private short fieldCount;

  BinaryCopyWriter(CopyIn copy) {
    this.copy = copy;
    buffer.put(SIGNATURE).putInt(0).putInt(0); // No flags and no header extension.
  }

  @Override
  public void beginRow() {
    rowOffset = buffer.position();
    fieldCount = 0;
    buffer.putShort(fieldCount);
  }

  @Override
  public void writeNull() {
    beginField(-1);
  }

  @Override
  public void writeSmallint(int value) {
    beginField(Short.BYTES).putShort((short) value);
  }

  @Override
  public void writeInteger(int value) {
    beginField(Integer.BYTES).putInt(value);
  }

  @Override
  public void writeBigint(long value) {
    beginField(Long.BYTES).putLong(value);
  }

  /** Writes five base-10,000 digits; the server removes leading and trailing zeros. */
  @Override
  public void writeHundredths(long value) {
    long magnitude = Math.abs(value);
    ByteBuffer field = beginField((4 + NUMERIC_DIGIT_COUNT) * Short.BYTES);
    field.putShort((short) NUMERIC_DIGIT_COUNT).putShort((short) (NUMERIC_DIGIT_COUNT - 2));
    field.putShort(value < 0 ? NUMERIC_NEGATIVE_SIGN : 0).putShort((short) 2);
    for (long unit = 100_000_000_000_000L; unit >= 100; unit /= 10_000) {
      field.putShort((short) (magnitude / unit % 10_000));
    }
    field.putShort((short) (magnitude % 100 * 100));
  }

  @Override
  public void writeText(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void writeBytes(byte[] value) {
    beginField(value.length).put(value);
  }

  @Override
  public void writeDate(LocalDate value) {
    writeInteger((int) (value.toEpochDay() - EPOCH_DAY_OF_2000));
  }

  @Override
  public void writeTimestamp(long epochMicros) {
    writeBigint(epochMicros - EPOCH_MICROS_OF_2000);
  }

  @Override
  public void endRow() {
    buffer.putShort(rowOffset, fieldCount);
    if (buffer.position() >= MESSAGE_BYTES) {
      try {
        sendBuffer();
      } catch (SQLException error) {
        throw new UncheckedSqlException(error);
      }
    }
  }

  /** Sends the trailer and waits for the commit. */
  void finishCopy() throws SQLException {
    buffer.putShort((short) -1);
    sendBuffer();
    copy.endCopy();
  }

  private ByteBuffer beginField(int length) {
    fieldCount++;
    return buffer.putInt(length);
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
  private void sendBuffer() throws SQLException {
    copy.writeToCopy(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
