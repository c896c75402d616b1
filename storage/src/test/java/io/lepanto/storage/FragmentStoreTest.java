package io.lepanto.storage;

import static io.lepanto.storage.EvenKeyTable.SCHEMA;
import static io.lepanto.storage.EvenKeyTable.TABLE_ID;
import static io.lepanto.storage.EvenKeyTable.createRows;
import static io.lepanto.storage.EvenKeyTable.deleteRows;
import static io.lepanto.storage.EvenKeyTable.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.vector.LongVector;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The contract of {@link FragmentStore} beyond what {@link StoreModelTest} covers. */
final class FragmentStoreTest {
  private static final long LATEST = FragmentStore.LATEST;

  private final StoreFixture fixture = new StoreFixture();

  @BeforeEach
  void createTable() {
    fixture.createTable(SCHEMA, 1);
  }

  private long countDiskBytes() {
    Disk disk = fixture.node.getDisk();
    return fixture.node.getDisk().listFiles().stream()
        .mapToLong(path -> disk.readFile(path, IoPriority.QUERY).length)
        .sum();
  }

  @Test
  void reportsColdBlockAndThenAnswersFromMemory() {
    List<List<Object>> rows = createRows(0, 2000, 5, 1000);
    fixture.putRows(SCHEMA, rows, 2);
    fixture.checkpoint();
    fixture.restart();
    ReadResult first = fixture.store.readRow(TABLE_ID, encodeKey(10), LATEST, null);
    fixture.await(((ReadResult.Cold) first).loaded());
    assertThat(fixture.store.readRow(TABLE_ID, encodeKey(10), LATEST, null))
        .isEqualTo(new ReadResult.Rows(List.of(new StoredRow(encodeKey(10), rows.get(5), 2)), 2));
  }

  @Test
  void checksRecentAndAbsentKeysWithoutDisk() {
    fixture.putRows(SCHEMA, createRows(0, 2000, 5, 1000), 2);
    fixture.checkpoint();
    for (long id = 0; id < 2000; id++) {
      ReadResult.Rows result =
          (ReadResult.Rows) fixture.store.readKey(TABLE_ID, encodeKey(id), LATEST, null);
      assertThat(result.rows()).hasSize(id % 2 == 0 ? 1 : 0);
    }
    fixture.restart();
    assertThat(fixture.store.readKey(TABLE_ID, encodeKey(5000), LATEST, null))
        .isEqualTo(new ReadResult.Rows(List.of(), 0));
  }

  @Test
  void appliesUpdateOfColdRowWithoutReadingIt() {
    fixture.loadRows(SCHEMA, createRows(0, 100, 5, 0), 2);
    fixture.checkpoint();
    fixture.restart();
    fixture.putRows(SCHEMA, createRows(0, 50, 6, 0), 3);
    deleteRows(fixture, createRows(50, 100, 5, 0), 4);
    assertThat(fixture.engine.getCachedBytes()).isZero();
    assertThat(fixture.scanRows(TABLE_ID, 4))
        .containsExactlyInAnyOrderElementsOf(createRows(0, 50, 6, 0));
    assertThat(
            fixture.awaitRows(() -> fixture.store.readKey(TABLE_ID, encodeKey(60), LATEST, null)))
        .isEqualTo(new ReadResult.Rows(List.of(), 4));
  }

  @Test
  void ordersUnrelatedCommitsByTimestampNotArrival() {
    fixture.putRows(SCHEMA, createRows(0, 10, 1, 0), 9);
    fixture.putRows(SCHEMA, createRows(10, 20, 2, 0), 5);
    fixture.checkpoint();
    assertThat(fixture.scanRows(TABLE_ID, 5))
        .containsExactlyInAnyOrderElementsOf(createRows(10, 20, 2, 0));
  }

  @Test
  void keepsPinnedVersionsAndDroppedTablesUntilUnpinned() {
    fixture.putRows(SCHEMA, createRows(0, 1000, 1, 100), 2);
    fixture.store.pinSnapshot(2);
    fixture.putRows(SCHEMA, createRows(0, 1000, 2, 100), 3);
    WriteSet drop = new WriteSet();
    drop.dropTable(TABLE_ID);
    fixture.commit(drop, 4);
    fixture.store.advanceHorizon(4);
    fixture.checkpoint();
    assertThat(fixture.scanRows(TABLE_ID, 2))
        .containsExactlyInAnyOrderElementsOf(createRows(0, 1000, 1, 100));
    StoreFixture.assertFails(SqlState.UNDEFINED_TABLE, () -> fixture.scanRows(TABLE_ID, 4));
    try (ReadView view = fixture.store.createView(LATEST, null)) {
      assertThat(view.hasChangesAfter(TABLE_ID, StoreFixture.createConstraint(1, 9L, 9L), 3))
          .isTrue();
    }
    fixture.store.unpinSnapshot(2);
    fixture.checkpoint();
    assertThat(fixture.node.getDisk().listFiles()).containsExactly("store/MANIFEST");
    fixture.restart();
    StoreFixture.assertFails(SqlState.SNAPSHOT_TOO_OLD, () -> fixture.store.createView(3, null));
    StoreFixture.assertFails(SqlState.SNAPSHOT_TOO_OLD, () -> fixture.store.pinSnapshot(3));
    StoreFixture.assertFails(
        SqlState.SNAPSHOT_TOO_OLD, () -> fixture.store.readKey(TABLE_ID, encodeKey(0), 3, null));
  }

  @Test
  void findsRowsOfInterleavedBulkDeletionOnceAndSkipsDeletedGroups() {
    fixture.loadRows(SCHEMA, createRows(0, 40_000, 1, 0), 2);
    fixture.loadRows(SCHEMA, createRows(40_000, 100_000, 1, 0), 3);
    fixture.checkpoint();
    Map<Long, List<List<Object>>> parts =
        createRows(0, 100_000, 1, 0).stream()
            .collect(
                Collectors.groupingBy(
                    row -> (Long) row.getFirst() / 2 % ((Long) row.getFirst() < 40_000 ? 2 : 3)));
    List<Long> stagedIds = new ArrayList<>(fixture.stageRows(SCHEMA, List.of(), parts.get(0L)));
    stagedIds.addAll(fixture.stageRows(SCHEMA, List.of(), parts.get(1L)));
    WriteSet writes = new WriteSet();
    writes.addStagedSegments(TABLE_ID, stagedIds);
    try (ReadView view = fixture.store.createView(3, writes)) {
      assertThat(view.findDuplicateKey(stagedIds)).isNull();
    }
    fixture.commit(writes, 4);
    fixture.simulation.runFor(Duration.ofSeconds(1));

    // Planning the next scan must read no file.
    Disk disk = fixture.node.getDisk();
    Map<String, byte[]> contents = new HashMap<>();
    fixture
        .node
        .getDisk()
        .listFiles()
        .forEach(path -> contents.put(path, disk.readFile(path, IoPriority.QUERY)));
    contents.forEach((path, content) -> overwriteFile(path, new byte[content.length]));
    try (ReadView view = fixture.store.createView(4, null)) {
      assertThat(
              view.planScan(TABLE_ID, Partitioning.ALL_SLICES, ScanConstraint.ALL_ROWS).stream()
                  .mapToInt(Morsel::getRowCount)
                  .sum())
          .isEqualTo(30_000);
    }
    contents.forEach(this::overwriteFile);

    fixture.checkpoint();
    fixture.restart();
    assertThat(new HashSet<>(fixture.scanRows(TABLE_ID, 4)))
        .isEqualTo(new HashSet<>(parts.get(2L)));
    assertThat(fixture.scanRows(TABLE_ID, 3)).hasSize(50_000);
  }

  private void overwriteFile(String path, byte[] content) {
    try (DiskFile file = fixture.node.getDisk().openFile(path)) {
      file.write(0, ByteBuffer.wrap(content), IoPriority.QUERY);
      file.sync();
    }
  }

  @Test
  void reportsOnlyChangesThatSatisfyConstraint() {
    fixture.loadRows(SCHEMA, createRows(0, 100, 10, 0), 2);
    fixture.putRows(SCHEMA, createRows(100, 200, 20, 0), 3);
    fixture.putRows(SCHEMA, createRows(0, 1, 30, 0), 4);
    for (int round = 0; round < 2; round++) {
      try (ReadView view = fixture.store.createView(LATEST, null)) {
        List<Boolean> isChanged =
            LongStream.of(10, 15, 20, 30)
                .mapToObj(
                    value ->
                        view.hasChangesAfter(
                            TABLE_ID, StoreFixture.createConstraint(1, value, value), 3))
                .toList();
        assertThat(isChanged).containsExactly(true, false, false, true);
      }
      fixture.checkpoint();
    }
  }

  @Test
  void prunesBySliceGroupAndPageAndSkipsWideValues() {
    List<List<Object>> rows = new ArrayList<>(createRows(0, 600_000, 1, 0));
    rows.addAll(createRows(600_000, 602_000, 2, 2000));
    fixture.loadRows(SCHEMA, rows, 2);
    try (ReadView view = fixture.store.createView(2, null)) {
      ScanConstraint constraint = StoreFixture.createConstraint(1, 2L, 2L);
      assertThat(
              view.planScan(
                  TABLE_ID, Partitioning.ALL_SLICES, StoreFixture.createConstraint(0, 8L, 8L)))
          .hasSize(1);
      ScanCursor cursor = view.createCursor();
      int rowCount = 0;
      for (Morsel morsel : view.planScan(TABLE_ID, Partitioning.ALL_SLICES, constraint)) {
        cursor.openMorsel(morsel);
        for (int count = cursor.nextBatch(); count > 0; count = cursor.nextBatch()) {
          cursor.readColumn(0, new LongVector());
          rowCount += count;
        }
      }
      assertThat(rowCount).isBetween(1000, 1000 + Partitioning.SLICE_COUNT * 1024);
      assertThat(cursor.getBytesRead()).isBetween(1L, 100_000L);
      assertThat(fixture.store.getMetrics().scannedBytes()).isEqualTo(cursor.getBytesRead());
    }
  }

  @Test
  void compactsWithoutRewritingWideValuesUntilMostAreDead() {
    List<List<Object>> rows = createRows(0, 1600, 1, 2000);
    Set<String> valueFiles = new HashSet<>();
    for (int part = 0; part < 4; part++) {
      fixture.putRows(SCHEMA, rows.subList(part * 200, part * 200 + 200), 2 + part);
      if (part == 3) {
        valueFiles.addAll(fixture.node.getDisk().listFiles());
      }
      fixture.checkpoint();
    }
    fixture.checkpoint();
    assertThat(fixture.store.getMetrics().segmentCount()).isEqualTo(1);
    assertThat(fixture.node.getDisk().listFiles()).containsAll(valueFiles);
    assertThat(countDiskBytes()).isBetween(1_600_000L, 1_750_000L);
    deleteRows(fixture, rows.subList(20, 800), 6);
    fixture.store.advanceHorizon(6);
    fixture.checkpoint();
    fixture.checkpoint();
    assertThat(countDiskBytes()).isBetween(40_000L, 60_000L);
    fixture.restart();
    assertThat(fixture.scanRows(TABLE_ID, 6))
        .containsExactlyInAnyOrderElementsOf(rows.subList(0, 20));
  }

  @Test
  void boundsMemoryWithDataLargerThanCache() {
    StoreFixture small = new StoreFixture(1, 256 << 10);
    small.createTable(SCHEMA, 1);
    int batchCount = 0;
    for (int round = 0; round < 3; round++) {
      assertThat(small.store.needsCheckpoint()).isFalse();
      for (; small.store.canAcceptWrites(); batchCount++) {
        small.putRows(
            SCHEMA, createRows(batchCount * 200L, batchCount * 200L + 200, 1, 200), 2 + batchCount);
      }
      assertThat(small.store.needsCheckpoint()).isTrue();
      small.checkpoint();
      small.checkpoint();
      assertThat(small.store.getMetrics().unflushedBytes()).isZero();
    }
    assertThat(small.scanRows(TABLE_ID, LATEST)).hasSize(batchCount * 100);
    assertThat(small.engine.getCachedBytes()).isBetween(1L, 256L << 10);
  }

  @Test
  void asksForCheckpointOnceDroppedTableIsReclaimable() {
    fixture.loadRows(SCHEMA, createRows(0, 10_000, 1, 2000), 2);
    fixture.checkpoint();
    WriteSet drop = new WriteSet();
    drop.dropTable(TABLE_ID);
    fixture.commit(drop, 3);
    assertThat(fixture.store.needsCheckpoint()).isFalse();
    fixture.store.advanceHorizon(3);
    assertThat(fixture.store.needsCheckpoint()).isTrue();
    fixture.checkpoint();
    assertThat(fixture.store.needsCheckpoint()).isFalse();
    assertThat(fixture.node.getDisk().listFiles()).containsExactly("store/MANIFEST");
  }

  @Test
  void stopsWritingWhenClosedDuringCheckpoint() {
    fixture.putRows(SCHEMA, createRows(0, 4000, 1, 2000), 2);
    CompletableFuture<StoreCheckpoint> checkpoint = fixture.store.createCheckpoint(1, new byte[0]);
    fixture.await(fixture.store.close());
    long writtenBytes = countDiskBytes();
    StoreFixture.assertFails(SqlState.CANNOT_CONNECT_NOW, () -> fixture.await(checkpoint));
    assertThat(countDiskBytes()).isEqualTo(writtenBytes).isLessThan(2_000_000);
  }

  @Test
  void asksForCheckpointWhenBulkCommitsFreezeManyMemtables() {
    for (long id = 0; id < 32 * 4; id += 4) {
      assertThat(fixture.store.needsCheckpoint()).isFalse();
      fixture.putRows(SCHEMA, createRows(id, id + 1, 1, 0), 2 + id);
      fixture.loadRows(SCHEMA, createRows(id + 2, id + 3, 1, 0), 3 + id);
    }
    assertThat(fixture.store.needsCheckpoint()).isTrue();
    fixture.checkpoint();
    assertThat(fixture.store.getMetrics().segmentCount()).isLessThan(4);
  }

  @Test
  void boundsSegmentCountUnderSteadyAscendingInserts() {
    int idsPerFlush = 132_000;
    for (long flush = 0; flush < 14; flush++) {
      WriteSet writes = new WriteSet();
      for (List<Object> row : createRows(flush * idsPerFlush, (flush + 1) * idsPerFlush, 1, 0)) {
        writes.insertRow(TABLE_ID, StoreFixture.encodeKey(SCHEMA, row), row);
      }
      fixture.commit(writes, 2 + flush);
      fixture.checkpoint();
    }

    assertThat(fixture.store.getMetrics().segmentCount()).isEqualTo(3);
  }

  @Test
  void keepsDeletionsThatAreCheckpointedDuringCompaction() {
    for (long part = 0; part < 4; part++) {
      fixture.loadRows(
          SCHEMA, createRows(part * 120_000, part * 120_000 + 120_000, 1, 0), 2 + part);
    }
    deleteRows(fixture, createRows(0, 100, 1, 0), 6);
    fixture.await(fixture.store.createCheckpoint(1, new byte[0])).releaseAction().run();
    assertThat(fixture.store.getMetrics().segmentCount())
        .as("compaction is still running")
        .isEqualTo(4);
    fixture.simulation.runUntil(
        () -> fixture.store.getMetrics().segmentCount() == 1, StoreFixture.TIMEOUT);
    Supplier<ReadResult> readDeleted =
        () -> fixture.store.readKey(TABLE_ID, encodeKey(50), LATEST, null);
    assertThat(fixture.awaitRows(readDeleted).rows()).isEmpty();
    fixture.checkpoint();
    fixture.restart();
    assertThat(fixture.awaitRows(readDeleted).rows()).isEmpty();
  }

  @Test
  void readsFromMoreValueFilesThanItKeepsOpen() {
    StoreFixture small = new StoreFixture(1, 128 << 10);
    small.createTable(SCHEMA, 1);
    for (int load = 0; load < 40; load++) {
      small.loadRows(SCHEMA, createRows(load * 100L, (load + 1) * 100L, 1, 2000), 2 + load);
    }
    small.checkpoint();
    small.restart();
    int rowCount = 0;
    for (int slice = 0; slice < Partitioning.SLICE_COUNT; slice++) {
      KeyRange range = KeyRange.createForPrefix(RowKeys.encodeKey(slice, List.of()));
      for (int maxRowCount : List.of(1, 50)) {
        rowCount +=
            small
                .awaitRows(() -> small.store.readRange(TABLE_ID, range, maxRowCount, LATEST, null))
                .rows()
                .size();
      }
    }
    assertThat(rowCount).isEqualTo(51 * Partitioning.SLICE_COUNT);
    assertThat(small.await(small.store.verifyChecksums(Duration.ZERO))).isGreaterThan(4_000_000);
    assertThat(small.reportedDamage).isEmpty();
  }

  @Test
  void pacesAVerificationThatHasTime() {
    fixture.loadRows(SCHEMA, createRows(0, 8000, 1, 2000), 2);
    fixture.checkpoint();
    CompletableFuture<Long> paced = fixture.store.verifyChecksums(Duration.ofHours(1));
    long byteCount = fixture.await(fixture.store.verifyChecksums(Duration.ZERO));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertThat(paced).isNotDone();
    assertThat(fixture.await(paced)).isEqualTo(byteCount);
  }

  @Test
  void refusesRangeReadLargerThanCache() {
    StoreFixture small = new StoreFixture(1, 256 << 10);
    small.createTable(SCHEMA, 1);
    small.loadRows(SCHEMA, createRows(0, 10_000, 1, 2000), 2);
    small.checkpoint();
    KeyRange slice = KeyRange.createForPrefix(RowKeys.encodeKey(3, List.of()));
    assertThat(
            small.awaitRows(() -> small.store.readRange(TABLE_ID, slice, 50, LATEST, null)).rows())
        .hasSize(50);
    StoreFixture.assertFails(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> small.awaitRows(() -> small.store.readRange(TABLE_ID, slice, 1000, LATEST, null)));
  }

  @Test
  void estimatesStatisticsAcrossSegmentsAndMemtable() {
    fixture.loadRows(SCHEMA, createRows(0, 40_000, 1, 0), 2);
    fixture.putRows(SCHEMA, createRows(40_000, 60_000, 5, 0), 3);
    fixture.checkpoint();
    fixture.putRows(SCHEMA, createRows(0, 2000, 5, 0), 4);
    try (ReadView view = fixture.store.createView(LATEST, null)) {
      TableStatistics statistics = view.computeStatistics(TABLE_ID);
      assertThat(statistics.rowCount()).isEqualTo(30_000);
      assertThat(statistics.columns().get(0).estimateDistinctCount()).isBetween(27_000L, 33_000L);
      ColumnStatistics values = statistics.columns().get(1).merge(statistics.columns().get(1));
      assertThat(List.of(values.minimum(), values.maximum(), values.estimateDistinctCount()))
          .containsExactly(1L, 5L, 2L);
    }
  }

  @Test
  void opensCopyOfPinnedCheckpoint() {
    List<List<Object>> rows = createRows(0, 100, 1, 500);
    fixture.putRows(SCHEMA, rows, 2);
    StoreCheckpoint checkpoint = fixture.await(fixture.store.createCheckpoint(5, new byte[0]));
    deleteRows(fixture, rows, 3);
    fixture.store.advanceHorizon(3);
    fixture.checkpoint();
    fixture.checkpoint();
    Disk disk = fixture.node.getDisk();
    disk.createDirectories("copy");
    for (String name : checkpoint.immutableFileNames()) {
      disk.replaceFile(
          "copy/" + name, disk.readFile("store/" + name, IoPriority.QUERY), IoPriority.QUERY);
    }
    checkpoint
        .inlineFiles()
        .forEach((name, content) -> disk.replaceFile("copy/" + name, content, IoPriority.QUERY));
    checkpoint.releaseAction().run();
    fixture.simulation.runFor(Duration.ofSeconds(1));
    fixture.await(fixture.store.close());
    assertThat(disk.listDirectory("store")).containsExactly("MANIFEST");
    fixture.engine.verifyStore("copy");
    fixture.store = fixture.engine.openStore("copy", fixture.reportedDamage::add);
    assertThat(fixture.scanRows(TABLE_ID, LATEST)).containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void retriesCheckpointAfterFullDisk() {
    fixture.node.getDisk().setCapacityBytes(10_000);
    fixture.putRows(SCHEMA, createRows(0, 100, 1, 500), 2);
    fixture.loadRows(SCHEMA, createRows(100, 200, 1, 500), 3);
    StoreFixture.assertFails(SqlState.DISK_FULL, fixture::checkpoint);
    assertThat(fixture.scanRows(TABLE_ID, LATEST)).hasSize(100);
    fixture.node.getDisk().setCapacityBytes(1 << 20);
    fixture.checkpoint();
    fixture.restart();
    assertThat(fixture.scanRows(TABLE_ID, LATEST)).hasSize(100);
  }

  @Test
  void scansRepeatablyWhileWriterAppendsAndUpdates() {
    fixture.loadRows(SCHEMA, createRows(0, 2000, 2, 0), 2);
    List<Future<?>> scans = new ArrayList<>();
    try (ExecutorService readers = Executors.newFixedThreadPool(3)) {
      for (long timestamp = 3; timestamp < 100; timestamp++) {
        long expectedValue = timestamp;
        long endId = 2000 + 20 * timestamp;
        fixture.putRows(SCHEMA, createRows(0, endId, expectedValue, 0), timestamp);
        ReadView view = fixture.store.createView(timestamp, null);
        Runnable scan =
            () ->
                assertThat(
                        StoreFixture.scanRows(
                            view, TABLE_ID, Partitioning.ALL_SLICES, ScanConstraint.ALL_ROWS))
                    .hasSize((int) endId / 2)
                    .allMatch(row -> row.get(1).equals(expectedValue));
        scans.add(readers.submit(scan));
      }
    }
    assertThat(scans).allSatisfy(Future::get);
  }
}
