package io.lepanto.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import io.lepanto.storage.engine.StorageEngine;
import io.lepanto.storage.segment.StagedSegmentBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A store on a simulated node, with blocking wrappers that run the simulation. */
final class StoreFixture {
  static final String DIRECTORY = "store";
  static final Duration TIMEOUT = Duration.ofMinutes(10);

  final Simulation simulation;
  final SimulatedNode node;
  final List<DatabaseException> reportedDamage = new ArrayList<>();
  private final StorageConfiguration configuration;
  private long nextStagedId;
  NodeEnvironment environment;
  StorageEngine engine;
  FragmentStore store;

  StoreFixture(long seed, long cacheBytes) {
    simulation = new Simulation(seed, 1);
    node = simulation.getNode(0);
    configuration = new StorageConfiguration(cacheBytes, cacheBytes / 4, 1 << 20, 1);
    node.getDisk().createDirectories(DIRECTORY);
    restart();
  }

  StoreFixture() {
    this(1, 16 << 20);
  }

  /** Returns a schema whose key is the first {@code keyCount} columns, distributed by the first. */
  static TableSchema createSchema(long tableId, int keyCount, Representation... representations) {
    List<ColumnSchema> columns =
        Stream.of(representations).map(kind -> new ColumnSchema(kind, null)).toList();
    return new TableSchema(
        tableId, columns, IntStream.range(0, keyCount).boxed().toList(), List.of(0));
  }

  static ByteString encodeKey(TableSchema schema, List<Object> row) {
    return RowKeys.encodeKey(schema, schema.keyColumns().stream().map(row::get).toList());
  }

  static ScanConstraint createConstraint(int columnIndex, Object low, Object high) {
    ValueRange range = new ValueRange(low, true, high, true);
    return new ScanConstraint(List.of(new ColumnConstraint(columnIndex, List.of(range), false)));
  }

  /** Cuts the power if the node runs, and opens the store with an empty cache. */
  void restart() {
    if (node.isRunning()) {
      node.losePower();
    }
    node.getDisk().losePowerAfter(0);
    environment = node.start(_ -> {});
    engine = new StorageEngine(environment, configuration);
    store = engine.openStore(DIRECTORY, reportedDamage::add);
  }

  void createTable(TableSchema schema, long timestamp) {
    WriteSet writes = new WriteSet();
    writes.putSchema(schema);
    commit(writes, timestamp);
  }

  /** Applies {@code writes} as a replica does: after a round trip through their encoding. */
  void commit(WriteSet writes, long timestamp) {
    BinaryWriter writer = new BinaryWriter();
    writes.write(writer);
    store.applyWrites(WriteSet.read(new BinaryReader(writer.toByteArray()), null), timestamp);
  }

  void putRows(TableSchema schema, List<List<Object>> rows, long timestamp) {
    WriteSet writes = new WriteSet();
    rows.forEach(row -> writes.putRow(schema.tableId(), encodeKey(schema, row), row));
    commit(writes, timestamp);
  }

  void loadRows(TableSchema schema, List<List<Object>> rows, long timestamp) {
    WriteSet writes = new WriteSet();
    writes.addStagedSegments(schema.tableId(), stageRows(schema, rows, List.of()));
    commit(writes, timestamp);
  }

  static List<byte[]> buildSegments(
      TableSchema schema, List<List<Object>> inserted, List<List<Object>> deleted) {
    StagedSegmentBuilder builder = new StagedSegmentBuilder(schema);
    RowBatch batch = RowBatch.create(schema.getRepresentations());
    int[] indexes = IntStream.range(0, inserted.size() + deleted.size()).toArray();
    inserted.forEach(batch::appendValues);
    deleted.forEach(batch::appendValues);
    builder.addInserts(batch, indexes, 0, inserted.size());
    int[] keyColumns = schema.keyColumns().stream().mapToInt(Integer::intValue).toArray();
    builder.addDeletes(batch.selectColumns(keyColumns), indexes, inserted.size(), deleted.size());
    return builder.buildSegments();
  }

  /** Stages the insertion of some rows and the deletion of the keys of others. */
  List<Long> stageRows(
      TableSchema schema, List<List<Object>> inserted, List<List<Object>> deleted) {
    List<Long> stagedIds = new ArrayList<>();
    for (byte[] segment : buildSegments(schema, inserted, deleted)) {
      long stagedId = ++nextStagedId;
      StagedChunk.splitSegment(segment).forEach(chunk -> store.appendStagedChunk(stagedId, chunk));
      stagedIds.add(stagedId);
    }
    return stagedIds;
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilComplete(future, TIMEOUT);
  }

  /** Checkpoints, and lets the compactions and deletions that follow finish. */
  void checkpoint() {
    await(store.createCheckpoint(1, new byte[0])).releaseAction().run();
    simulation.runFor(Duration.ofSeconds(5));
  }

  /** Repeats {@code read} until it finds no cold block. */
  ReadResult.Rows awaitRows(Supplier<ReadResult> read) {
    for (int attempt = 0; attempt < 3; attempt++) {
      switch (read.get()) {
        case ReadResult.Rows rows -> {
          return rows;
        }
        case ReadResult.Cold cold -> await(cold.loaded());
      }
    }
    throw new AssertionError("the read stays cold");
  }

  List<List<Object>> scanRows(long tableId, long timestamp) {
    try (ReadView view = store.createView(timestamp, null)) {
      return scanRows(view, tableId, Partitioning.ALL_SLICES, ScanConstraint.ALL_ROWS);
    }
  }

  /** Returns all rows that a scan yields, and checks their slices and late materialization. */
  static List<List<Object>> scanRows(
      ReadView view, long tableId, int sliceMask, ScanConstraint constraint) {
    TableSchema schema = view.getSchema(tableId);
    RowBatch batch = RowBatch.create(schema.getRepresentations());
    RowBatch selected = RowBatch.create(schema.getRepresentations());
    ScanCursor cursor = view.createCursor();
    List<List<Object>> rows = new ArrayList<>();
    MorselQueue morsels = view.openQueue(view.planScan(tableId, sliceMask, constraint));
    for (Morsel morsel; (morsel = morsels.pollMorsel()) != null; ) {
      cursor.openMorsel(morsel);
      for (int count = cursor.nextBatch(); count > 0; count = cursor.nextBatch()) {
        int[] selection = IntStream.range(0, count).filter(row -> row * 7 % 11 < 2).toArray();
        for (int column = 0; column < batch.getColumnCount(); column++) {
          cursor.readColumn(column, batch.getColumn(column));
          cursor.readSelected(column, selection, selection.length, selected.getColumn(column));
        }
        assertThat(IntStream.range(0, selection.length).mapToObj(selected::getRow).toList())
            .isEqualTo(IntStream.of(selection).mapToObj(batch::getRow).toList());
        IntStream.range(0, count).mapToObj(batch::getRow).forEach(rows::add);
        assertThat((int) encodeKey(schema, rows.getLast()).getBytes()[0])
            .isEqualTo(morsel.getSlice());
      }
    }
    morsels.close();
    return rows;
  }

  static void assertFails(SqlState expectedState, Runnable action) {
    Throwable failure = catchThrowable(action::run);
    assertThat(failure).as("expected SQLSTATE %s", expectedState).isNotNull();
    assertThat(DatabaseException.fromThrowable(failure).getSqlState())
        .as("%s", failure)
        .isEqualTo(expectedState);
  }
}
