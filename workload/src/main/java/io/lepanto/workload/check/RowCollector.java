package io.lepanto.workload.check;

import io.lepanto.workload.data.RowWriter;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sql.QueryResult;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds generated rows to a list, with the value types of {@link QueryResult}. Bytes are replaced by
 * their SHA-256 digest.
 */
record RowCollector(List<List<Object>> rows) implements RowWriter {
  @Override
  public void beginRow() {
    rows.add(new ArrayList<>());
  }

  @Override
  public void writeNull() {
    writeText(QueryResult.NULL);
  }

  @Override
  public void writeBigint(long value) {
    rows.getLast().add(value);
  }

  @Override
  public void writeText(String value) {
    rows.getLast().add(value);
  }

  @Override
  public void writeBytes(byte[] value) {
    rows.getLast().add(ByteBuffer.wrap(computeDigest(value)));
  }

  @Override
  public void writeDate(LocalDate value) {
    writeText(value.toString());
  }

  @Override
  public void writeTimestamp(long epochMicros) {
    rows.getLast().add(Timestamps.convertToDateTime(epochMicros));
  }

  @Override
  public void endRow() {}

  private static byte[] computeDigest(byte[] value) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(value);
    } catch (NoSuchAlgorithmException error) {
      throw new IllegalStateException("every JDK must provide SHA-256", error);
    }
  }
}
