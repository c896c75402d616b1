package io.lepanto.workload.check;

import io.lepanto.workload.data.RowWriter;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sql.QueryResult;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** Adds generated rows to a list, with the value types of {@link QueryResult}. */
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
    rows.getLast().add(ByteBuffer.wrap(value.clone()));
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
}
