package io.lepanto.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random transactions, reads, checkpoints, compactions and power losses against a store, and
 * compares every answer with a model that keeps a full copy of the table for each commit.
 */
final class StoreModelTest {
  private static final long TABLE_ID = 1;

  private record Version(List<Object> values, long timestamp) {}

  private record OpenView(ReadView view, long timestamp) {}

  private final NavigableMap<Long, NavigableMap<ByteString, Version>> history = new TreeMap<>();

  private final List<OpenView> openViews = new ArrayList<>();
  private final NavigableMap<Long, TableSchema> schemas = new TreeMap<>();
  private Random random;
  private StoreFixture fixture;
  private RandomTable table;
  private int maxBatchSize;
  private long lastCheckpointIndex;
  private boolean isCheckpointRunning;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void agreesWithModel(long seed) {
    random = new Random(Hashing.absorbWord(0, seed));
    boolean isLarge = seed % 20 == 0;
    maxBatchSize = isLarge ? 20_000 : 1 << (2 + random.nextInt(7));
    fixture = new StoreFixture(seed, isLarge || random.nextBoolean() ? 8 << 20 : 256 << 10);
    table = new RandomTable(random, maxBatchSize * 2);
    fixture.createTable(table.getSchema(), 1);
    history.put(1L, new TreeMap<>());
    schemas.put(1L, table.getSchema());
    lastCheckpointIndex = 1;
    fixture.checkpoint();
    for (int step = 0; step < (isLarge ? 40 : 250); step++) {
      runStep();
      if (!fixture.node.isRunning()) {
        recover();
      }
    }
    fixture.node.losePower();
    recover();
    assertThat(fixture.reportedDamage).isEmpty();
  }

  private void runStep() {
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3, 4 -> runTransaction();
      case 5, 6, 7 -> startCheckpoint();
      case 8, 9, 10 -> fixture.simulation.runFor(Duration.ofNanos(1L << (15 + random.nextInt(12))));
      case 11 -> checkSnapshot(drawTimestamp());
      case 12 -> checkChanges(drawTimestamp(), drawTimestamp());
      case 13 -> fixture.store.advanceHorizon(drawTimestamp());
      case 14 -> rotateViews();
      default -> {
        if (random.nextInt(3) == 0) {
          fixture.node.getDisk().losePowerAfter(1 + random.nextInt(30));
        }
      }
    }
  }

  private long drawTimestamp() {
    return random.nextLong(Math.max(1, fixture.store.getHorizon()), history.lastKey() + 1);
  }

  private void startCheckpoint() {
    if (!isCheckpointRunning) {
      isCheckpointRunning = true;
      long logIndex = history.lastKey();
      fixture
          .store
          .createCheckpoint(logIndex, new byte[0])
          .thenAccept(
              checkpoint -> {
                isCheckpointRunning = false;
                lastCheckpointIndex = logIndex;
                checkpoint.releaseAction().run();
              });
    }
  }

  /** Restarts, and checks that the store holds exactly a checkpoint, at least the last complete. */
  private void recover() {
    openViews.clear();
    isCheckpointRunning = false;
    fixture.restart();
    assertThat(fixture.store.getRecoveredIndex()).isGreaterThanOrEqualTo(lastCheckpointIndex);
    lastCheckpointIndex = fixture.store.getRecoveredIndex();
    history.tailMap(lastCheckpointIndex, false).clear();
    schemas.tailMap(lastCheckpointIndex, false).clear();
    assertThat(fixture.store.findSchema(TABLE_ID, null)).isEqualTo(schemas.lastEntry().getValue());
    table.setSchema(schemas.lastEntry().getValue());
    checkSnapshot(drawTimestamp());
    checkSnapshot(FragmentStore.LATEST);
  }

  private void runTransaction() {
    long timestamp = history.lastKey() + 1;
    NavigableMap<ByteString, Version> rows = new TreeMap<>(history.lastEntry().getValue());
    WriteSet writes = new WriteSet();
    TableSchema originalSchema = table.getSchema();
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      WriteSet statement = new WriteSet();
      if (random.nextInt(60) == 0) {
        table.addColumn();
        statement.putSchema(table.getSchema());
      }
      if (random.nextInt(4) == 0) {
        writeStaged(statement, rows);
      } else {
        writeBuffered(statement, rows);
      }
      writes.appendWrites(statement);
    }
    if (random.nextInt(4) == 0) {
      try (ReadView view = fixture.store.createView(FragmentStore.LATEST, writes)) {
        checkScan(view, rows);
        assertThat(view.findDuplicateKey(writes.getStagedIds())).isNull();
      }
      checkPointReads(rows, FragmentStore.LATEST, writes);
    }
    if (random.nextInt(10) == 0) {
      writes.getStagedIds().forEach(fixture.store::discardStagedSegment);
      table.setSchema(originalSchema);
    } else if (fixture.node.isRunning()) {
      fixture.commit(writes, timestamp);
      rows.replaceAll((_, row) -> row.timestamp() < 0 ? new Version(row.values(), timestamp) : row);
      history.put(timestamp, rows);
      schemas.put(timestamp, table.getSchema());
    }
  }

  private void writeBuffered(WriteSet writes, Map<ByteString, Version> rows) {
    for (int remaining = 1 + random.nextInt(maxBatchSize); remaining > 0; remaining--) {
      List<Object> row = table.drawRow();
      ByteString key = StoreFixture.encodeKey(table.getSchema(), row);
      if (random.nextInt(4) == 0) {
        rows.remove(key);
        writes.deleteRow(TABLE_ID, key);
      } else if (rows.put(key, new Version(row, StoredRow.UNCOMMITTED)) == null
          && random.nextBoolean()) {
        writes.insertRow(TABLE_ID, key, row);
      } else {
        writes.putRow(TABLE_ID, key, row);
      }
    }
  }

  private void writeStaged(WriteSet writes, Map<ByteString, Version> rows) {
    Map<ByteString, List<Object>> inserted = new LinkedHashMap<>();
    List<List<Object>> deleted = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(2 * maxBatchSize); remaining > 0; remaining--) {
      List<Object> row = table.drawRow();
      ByteString key = StoreFixture.encodeKey(table.getSchema(), row);
      boolean isDeletion = random.nextInt(4) == 0;
      if (rows.remove(key) != null || isDeletion) {
        deleted.add(row);
      }
      if (!isDeletion) {
        inserted.put(key, row);
      }
    }
    inserted.forEach((key, row) -> rows.put(key, new Version(row, StoredRow.UNCOMMITTED)));
    List<Long> stagedIds =
        fixture.stageRows(table.getSchema(), List.copyOf(inserted.values()), deleted);
    writes.addStagedSegments(TABLE_ID, stagedIds.reversed());
  }

  private void rotateViews() {
    if (openViews.size() > 2) {
      OpenView oldest = openViews.removeFirst();
      checkScan(oldest.view(), history.get(oldest.timestamp()));
      oldest.view().close();
    }
    long timestamp = drawTimestamp();
    openViews.add(new OpenView(fixture.store.createView(timestamp, null), timestamp));
  }

  private void checkSnapshot(long timestamp) {
    NavigableMap<ByteString, Version> rows = history.floorEntry(timestamp).getValue();
    checkPointReads(rows, timestamp, null);
    if (fixture.node.isRunning()) {
      try (ReadView view = fixture.store.createView(timestamp, null)) {
        checkScan(view, rows);
      }
    }
  }

  private void checkScan(ReadView view, NavigableMap<ByteString, Version> rows) {
    boolean isCurrent = view.getSchema(TABLE_ID).equals(table.getSchema());
    ScanConstraint constraint = isCurrent ? table.drawConstraint() : ScanConstraint.ALL_ROWS;
    int sliceMask =
        random.nextBoolean() ? Partitioning.ALL_SLICES : random.nextInt(Partitioning.ALL_SLICES);
    Map<ByteString, List<Object>> scanned = new HashMap<>();
    for (List<Object> row : StoreFixture.scanRows(view, TABLE_ID, sliceMask, constraint)) {
      ByteString key = StoreFixture.encodeKey(table.getSchema(), row);
      if (!rows.containsKey(key) || scanned.put(key, table.padRow(row)) != null) {
        throw new AssertionError("unexpected or repeated row: " + row);
      }
    }
    rows.forEach(
        (key, version) -> {
          List<Object> expected = table.padRow(version.values());
          boolean isInSlices = (sliceMask >>> key.getBytes()[0] & 1) != 0;
          if (scanned.containsKey(key) || (isInSlices && constraint.allowsRow(expected::get))) {
            assertThat((Object) scanned.get(key)).isEqualTo(isInSlices ? expected : null);
          }
        });
  }

  private void checkPointReads(
      NavigableMap<ByteString, Version> rows, long timestamp, WriteSet writes) {
    for (int remaining = 8; remaining > 0; remaining--) {
      List<Object> row = table.drawRow();
      ByteString key = StoreFixture.encodeKey(table.getSchema(), row);
      KeyRange range = KeyRange.createForPrefix(key);
      boolean isSingleKey = random.nextBoolean();
      if (!isSingleKey) {
        ByteString prefix = RowKeys.encodeKey(key.getBytes()[0], List.of(row.get(2)));
        ByteString other = RowKeys.encodeKey(key.getBytes()[0], List.of(table.drawRow().get(2)));
        range =
            other.compareTo(key) > 0 ? new KeyRange(key, other) : KeyRange.createForPrefix(prefix);
        range = new KeyRange(range.low(), range.high(), remaining % 2 == 0);
      }
      int limit = 1 + random.nextInt(6);
      ReadResult result;
      while ((result =
              isSingleKey
                  ? fixture.store.readRow(TABLE_ID, key, timestamp, writes)
                  : fixture.store.readRange(TABLE_ID, range, limit, timestamp, writes))
          instanceof ReadResult.Cold cold) {
        fixture.simulation.runUntil(
            () -> cold.loaded().isDone() || !fixture.node.isRunning(), StoreFixture.TIMEOUT);
        if (!fixture.node.isRunning()) {
          return;
        }
        cold.loaded().join();
      }
      ReadResult.Rows actual = (ReadResult.Rows) result;
      List<ByteString> expectedKeys =
          rows.subMap(range.low(), range.high()).keySet().stream()
              .sorted(range.getOrder())
              .limit(limit)
              .toList();
      assertThat(actual.rows().stream().map(StoredRow::key)).isEqualTo(expectedKeys);
      for (StoredRow stored : actual.rows()) {
        Version expected = rows.get(stored.key());
        assertThat(stored.values()).isEqualTo(table.padRow(expected.values()));
        checkTimestamp(stored.commitTimestamp(), expected.timestamp());
      }
      if (isSingleKey && writes == null) {
        long horizon = fixture.store.getHorizon();
        assertThat(Math.max(actual.lastChangeTimestamp(), horizon))
            .isBetween(findLastChange(key, timestamp), Math.min(timestamp, history.lastKey()));
      }
    }
  }

  private void checkTimestamp(long actual, long expected) {
    if (actual != 0 || expected > fixture.store.getHorizon() || expected < 0) {
      assertThat(actual).isEqualTo(expected);
    }
  }

  private long findLastChange(ByteString key, long timestamp) {
    long change = history.floorKey(timestamp);
    while (change > 1
        && Objects.equals(history.get(change).get(key), history.get(change - 1).get(key))) {
      change--;
    }
    return change > 1 ? change : 0;
  }

  /** A transaction that overwrites its own staged rows may cause a change that the model lacks. */
  private void checkChanges(long first, long second) {
    long from = Math.min(first, second);
    long to = Math.max(first, second);
    ScanConstraint constraint = table.drawConstraint();
    boolean isChanged = false;
    for (long timestamp = from + 1; timestamp <= to && !isChanged; timestamp++) {
      isChanged =
          hasAddedRow(history.get(timestamp), history.get(timestamp - 1), constraint)
              || hasAddedRow(history.get(timestamp - 1), history.get(timestamp), constraint);
    }
    try (ReadView view = fixture.store.createView(to, null)) {
      boolean actual = view.hasChangesAfter(TABLE_ID, constraint, from);
      if (isChanged || from == to) {
        assertThat(actual).isEqualTo(isChanged);
      }
    }
  }

  private boolean hasAddedRow(
      Map<ByteString, Version> after, Map<ByteString, Version> before, ScanConstraint constraint) {
    return after.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
        .anyMatch(entry -> constraint.allowsRow(table.padRow(entry.getValue().values())::get));
  }
}
