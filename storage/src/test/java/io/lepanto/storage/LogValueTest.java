package io.lepanto.storage;

import static io.lepanto.storage.StoreFixture.createSchema;
import static io.lepanto.storage.StoreFixture.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.simulation.SimulatedDisk;
import io.lepanto.storage.wal.LogEntry;
import io.lepanto.storage.wal.WriteAheadLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wide values that stay in the log's files, through a real log on a simulated disk. */
final class LogValueTest {
  private static final TableSchema SCHEMA =
      createSchema(1, 1, Representation.LONG, Representation.BYTES);
  private static final int VALUE_BYTES = 2_000;
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int ROW_COUNT = 400;
  private static final long CAPACITY_BYTES = 1L << 30;

  private final StoreFixture fixture = new StoreFixture();
  private WriteAheadLog log = openLog();
  private long timestamp = 1;

  @BeforeEach
  void createTable() {
    fixture.node.getDisk().setCapacityBytes(CAPACITY_BYTES);
    fixture.createTable(SCHEMA, timestamp);
  }

  @Test
  void readsValuesFromLogBeforeCheckpoint() {
    insertRows(0, ROW_COUNT, 0);

    assertThat(fixture.store.getMetrics().unflushedBytes()).isLessThan(ROW_COUNT * VALUE_BYTES / 4);
    assertRows(ROW_COUNT);
  }

  @Test
  void storesEachValueOnceAndSurvivesPowerLoss() {
    insertRows(0, ROW_COUNT, 0);
    fixture.checkpoint();

    assertThat(getUsedBytes()).isLessThan(ROW_COUNT * VALUE_BYTES * 5 / 4);
    discardLog();
    restart();
    assertRows(ROW_COUNT);
    fixture.await(fixture.store.verifyChecksums(Duration.ZERO));
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void neverReusesKeptFiles(boolean restarts) {
    insertRows(0, ROW_COUNT, 0);
    fixture.checkpoint();
    if (restarts) {
      restart();
    }
    overwriteDiscardedLog();

    assertRows(ROW_COUNT);
  }

  @Test
  void keepsValuesForOpenViewWhileLogMovesOn() {
    insertRows(0, 20, 4 * VALUE_BYTES);
    try (ReadView view = fixture.store.createView(timestamp, null)) {
      fixture.checkpoint();
      overwriteDiscardedLog();

      assertThat(
              StoreFixture.scanRows(
                  view, SCHEMA.tableId(), Partitioning.ALL_SLICES, ScanConstraint.ALL_ROWS))
          .containsExactlyInAnyOrderElementsOf(createRows(20));
    }
  }

  @Test
  void copiesValuesOutOfSparseFiles() {
    insertRows(0, ROW_COUNT, 4 * VALUE_BYTES);
    fixture.checkpoint();
    discardLog();

    assertThat(getUsedBytes()).isLessThan(ROW_COUNT * VALUE_BYTES * 3 / 2);
    restart();
    assertRows(ROW_COUNT);
  }

  @Test
  void returnsSpaceOfDeletedRows() {
    insertRows(0, ROW_COUNT, 0);
    fixture.checkpoint();
    discardLog();
    WriteSet deletions = new WriteSet();
    for (int id = ROW_COUNT / 10; id < ROW_COUNT; id++) {
      deletions.deleteRow(SCHEMA.tableId(), encodeKey(SCHEMA, createRow(id)));
    }
    fixture.commit(deletions, ++timestamp);
    fixture.store.advanceHorizon(timestamp);
    for (int round = 0; round < 3; round++) {
      fixture.checkpoint();
    }

    assertThat(getUsedBytes()).isLessThan(ROW_COUNT * VALUE_BYTES / 3);
    assertRows(ROW_COUNT / 10);
  }

  @Test
  void detectsDamageInEveryFile() {
    insertRows(0, 60, 0);
    fixture.checkpoint();
    discardLog();
    SimulatedDisk disk = fixture.node.getDisk();
    SimulatedDisk.Image image = disk.createImage();
    for (String path : disk.listFiles()) {
      if (path.endsWith(".dat")) {
        try (DiskFile file = disk.openFile(path)) {
          file.write(100, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), IoPriority.BACKGROUND);
        }
        StoreFixture.assertFails(
            SqlState.DATA_CORRUPTED, () -> fixture.engine.verifyStore(StoreFixture.DIRECTORY));
        disk.restoreImage(image);
      }
    }
  }

  @Test
  void verifiesRecordsLargerThanItsBuffer() {
    WriteSet writes = new WriteSet();
    createRows(ROW_COUNT)
        .forEach(row -> writes.insertRow(SCHEMA.tableId(), encodeKey(SCHEMA, row), row));
    commitThroughLog(writes, 0);
    insertRows(ROW_COUNT, 1, 0);
    fixture.checkpoint();

    assertThat(getUsedBytes()).isLessThan(ROW_COUNT * VALUE_BYTES * 5 / 4);
    fixture.engine.verifyStore(StoreFixture.DIRECTORY);
    assertRows(ROW_COUNT + 1);
  }

  private WriteAheadLog openLog() {
    WriteAheadLog opened = WriteAheadLog.openLog(fixture.environment, "log", SEGMENT_BYTES, -1);
    opened.start(() -> {});
    return opened;
  }

  private void restart() {
    fixture.restart();
    log = openLog();
  }

  private void insertRows(int firstId, int count, int paddingBytes) {
    for (int id = firstId; id < firstId + count; id++) {
      WriteSet writes = new WriteSet();
      writes.insertRow(SCHEMA.tableId(), encodeKey(SCHEMA, createRow(id)), createRow(id));
      commitThroughLog(writes, paddingBytes);
    }
  }

  private void commitThroughLog(WriteSet writes, int paddingBytes) {
    BinaryWriter writer = new BinaryWriter();
    writes.write(writer);
    writer.reserveBytes(paddingBytes);
    byte[] payload = writer.toByteArray();
    long index = appendEntry(payload);
    fixture.store.applyWrites(
        WriteSet.read(new BinaryReader(payload), log.findLocation(index)), ++timestamp);
  }

  private long appendEntry(byte[] payload) {
    long index = log.getLastPosition().index() + 1;
    log.appendEntry(new LogEntry(1, index, payload));
    fixture.simulation.runUntil(log::isSynced, StoreFixture.TIMEOUT);
    return index;
  }

  private void discardLog() {
    log.discardThrough(log.getDurableIndex());
    fixture.simulation.runFor(Duration.ofSeconds(5));
  }

  private void overwriteDiscardedLog() {
    for (int round = 0; round < 40; round++) {
      discardLog();
      appendEntry(new byte[SEGMENT_BYTES / 2]);
    }
  }

  private void assertRows(int rowCount) {
    assertThat(fixture.scanRows(SCHEMA.tableId(), timestamp))
        .containsExactlyInAnyOrderElementsOf(createRows(rowCount));
    for (List<Object> row : createRows(rowCount)) {
      ReadResult.Rows found =
          fixture.awaitRows(
              () ->
                  fixture.store.readRow(SCHEMA.tableId(), encodeKey(SCHEMA, row), timestamp, null));
      assertThat(found.rows().getFirst().values()).isEqualTo(row);
    }
    assertThat(fixture.reportedDamage).isEmpty();
  }

  private long getUsedBytes() {
    return CAPACITY_BYTES - fixture.node.getDisk().getAvailableBytes();
  }

  private static List<List<Object>> createRows(int count) {
    return IntStream.range(0, count).mapToObj(LogValueTest::createRow).toList();
  }

  private static List<Object> createRow(int id) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(id).nextBytes(value);
    return List.of((long) id, ByteString.wrap(value));
  }
}
