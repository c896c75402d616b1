package io.lepanto.storage;

import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A test table whose ids increase by two, so that there are absent keys between its rows. */
final class EvenKeyTable {
  static final long TABLE_ID = 7;
  static final TableSchema SCHEMA =
      StoreFixture.createSchema(
          TABLE_ID, 1, Representation.LONG, Representation.LONG, Representation.BYTES);

  private EvenKeyTable() {}

  /** Returns rows {@code (id, value, bytes)} for the even ids in {@code [firstId, endId)}. */
  static List<List<Object>> createRows(long firstId, long endId, long value, int width) {
    Random random = new Random(firstId);
    List<List<Object>> rows = new ArrayList<>();
    for (long id = firstId; id < endId; id += 2) {
      byte[] bytes = new byte[width];
      random.nextBytes(bytes);
      rows.add(List.of(id, value, ByteString.wrap(bytes)));
    }
    return rows;
  }

  static ByteString encodeKey(long id) {
    return RowKeys.encodeKey(SCHEMA, List.of(id));
  }

  static void deleteRows(StoreFixture fixture, List<List<Object>> rows, long timestamp) {
    WriteSet writes = new WriteSet();
    rows.forEach(row -> writes.deleteRow(TABLE_ID, StoreFixture.encodeKey(SCHEMA, row)));
    fixture.commit(writes, timestamp);
  }
}
