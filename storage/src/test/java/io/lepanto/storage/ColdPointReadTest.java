package io.lepanto.storage;

import static io.lepanto.storage.StoreFixture.createSchema;
import static io.lepanto.storage.StoreFixture.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads by random key from row groups whose blocks are far larger than the block cache. */
final class ColdPointReadTest {
  private static final int ROW_COUNT = 200_000;
  private static final long CACHE_BYTES = 256 << 10;
  private static final TableSchema SCHEMA =
      createSchema(
          1,
          1,
          Representation.BYTES,
          Representation.LONG,
          Representation.BYTES,
          Representation.DECIMAL);

  @Test
  void readsRowsFromChunksOfTheirBlocks() {
    StoreFixture fixture = new StoreFixture(1, CACHE_BYTES);
    Random random = new Random(1);
    List<List<Object>> rows = Stream.generate(() -> createRow(random)).limit(ROW_COUNT).toList();
    fixture.createTable(SCHEMA, 1);
    fixture.loadRows(SCHEMA, rows, 2);
    fixture.checkpoint();
    fixture.restart();

    for (List<Object> row : rows.subList(0, 3_000)) {
      assertThat(readRows(fixture, row)).containsExactly(row);
      assertThat(readRows(fixture, createRow(random))).isEmpty();
    }
  }

  private static List<List<Object>> readRows(StoreFixture fixture, List<Object> row) {
    ByteString key = encodeKey(SCHEMA, row);
    return fixture
        .awaitRows(() -> fixture.store.readRow(SCHEMA.tableId(), key, 2, null))
        .rows()
        .stream()
        .map(StoredRow::values)
        .toList();
  }

  private static List<Object> createRow(Random random) {
    return Arrays.asList(
        createString(random, 16),
        random.nextInt(4) == 0 ? null : random.nextLong(),
        random.nextInt(4) == 0
            ? null
            : createString(random, random.nextInt(100) == 0 ? 300 : random.nextInt(40)),
        new BigDecimal(new BigInteger(80, random), 2));
  }

  private static ByteString createString(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.wrap(bytes);
  }
}
