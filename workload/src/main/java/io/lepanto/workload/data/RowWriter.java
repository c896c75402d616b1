package io.lepanto.workload.data;

import java.math.BigDecimal;
import java.time.LocalDate;

/**
 * Receives the rows of one table, field by field in the schema's column order. A failure is thrown
 * as an unchecked exception.
 */
public interface RowWriter {
  void beginRow();

  void writeNull();

  default void writeSmallint(int value) {
    writeBigint(value);
  }

  default void writeInteger(int value) {
    writeBigint(value);
  }

  void writeBigint(long value);

  /** Writes {@code value / 100} to a numeric column with scale 2. */
  default void writeHundredths(long value) {
    writeText(BigDecimal.valueOf(value, 2).toPlainString());
  }

  void writeText(String value);

  /** The caller may reuse {@code value} afterwards. */
  void writeBytes(byte[] value);

  void writeDate(LocalDate value);

  void writeTimestamp(long epochMicros);

  void endRow();
}
