package io.lepanto.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.simulation.Simulation;
import io.lepanto.storage.engine.StorageEngine;
import io.lepanto.storage.segment.StagedSegmentBuilder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures one store on one thread: loading, scans of each encoding, and point operations. The
 * arguments are an empty directory, the row count, and the block cache in MiB.
 */
public final class StorageBenchmark {
  private static final int SEGMENT_ROW_COUNT = 500_000;
  private static final int ROUND_COUNT = 15;
  private static final List<String> COLUMN_NAMES =
      List.of(
          "sorted runs", "4-bit", "constant", "49-bit", "3 values", "15-bit", "24-bit, 40% NULL");
  private static final TableSchema SCHEMA =
      StoreFixture.createSchema(
          1,
          2,
          Collections.nCopies(COLUMN_NAMES.size(), Representation.LONG)
              .toArray(Representation[]::new));

  private final Simulation simulation = new Simulation(1, 1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final FragmentStore store;
  private final List<ByteString> sampledKeys = new ArrayList<>();
  private long timestamp;
  private long lastId = 1L << 60;
  private long lastLine;

  private StorageBenchmark(Path directory, long cacheBytes) {
    NodeEnvironment simulated = simulation.getNode(0).start(_ -> {});
    NodeEnvironment environment =
        new NodeEnvironment(
            0,
            1,
            simulated.clock(),
            simulated.eventLoop(),
            new LocalDisk(directory, 0),
            simulated.network(),
            simulated.logExecutor(),
            simulated.backgroundExecutor(),
            simulated.admission(),
            simulated.random(),
            simulated.fatalErrorHandler());
    store =
        new StorageEngine(
                environment, new StorageConfiguration(cacheBytes, cacheBytes, 64 << 20, 0))
            .openStore("", _ -> {});
    WriteSet writes = new WriteSet();
    writes.putSchema(SCHEMA);
    store.applyWrites(writes, ++timestamp);
  }

  public static void main(String[] arguments) {
    StorageBenchmark benchmark =
        new StorageBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[2]) << 20);
    int rowCount = Integer.parseInt(arguments[1]);
    benchmark.measureLoad(rowCount);
    benchmark.measureScans();
    for (int round = 0; round < 4; round++) {
      benchmark.measurePointOperations(round == 3);
    }
  }

  private static void printRate(String name, long count, long nanos) {
    System.out.printf(Locale.ROOT, "%-44s %9.2f million/s%n", name, count * 1e3 / nanos);
  }

  private List<Object> generateRow() {
    if (lastLine == 10 || random.nextInt(3) == 0) {
      lastId += 1 + random.nextInt(1 << 22);
      lastLine = 0;
    }
    Long nullable = random.nextInt(5) < 2 ? null : random.nextLong(1 << 24);
    return Arrays.asList(
        lastId,
        ++lastLine,
        timestamp,
        random.nextLong(1L << 49),
        200L << random.nextInt(3),
        random.nextLong(1 << 15),
        nullable);
  }

  private void checkpoint() {
    simulation
        .runUntilComplete(store.createCheckpoint(timestamp, new byte[0]), StoreFixture.TIMEOUT)
        .releaseAction()
        .run();
  }

  private void measureLoad(int rowCount) {
    StagedSegmentBuilder builder = new StagedSegmentBuilder(SCHEMA);
    RowBatch batch = RowBatch.create(SCHEMA.getRepresentations());
    int[] indexes = IntStream.range(0, SEGMENT_ROW_COUNT).toArray();
    long encodeNanos = 0;
    long checkNanos = 0;
    for (int loadedCount = 0; loadedCount < rowCount; loadedCount += SEGMENT_ROW_COUNT) {
      batch.clear();
      IntStream.range(0, SEGMENT_ROW_COUNT).forEach(_ -> batch.appendValues(generateRow()));
      random
          .ints(2000, 0, SEGMENT_ROW_COUNT)
          .forEach(row -> sampledKeys.add(RowKeys.encodeKey(SCHEMA, batch, row)));
      long startNanos = System.nanoTime();
      for (int start = 0; start < indexes.length; start += RowBatch.TARGET_ROW_COUNT) {
        builder.addInserts(
            batch, indexes, start, Math.min(RowBatch.TARGET_ROW_COUNT, indexes.length - start));
      }
      byte[] segment = builder.buildSegments().getFirst();
      long encodedNanos = System.nanoTime();
      StagedChunk.splitSegment(segment).forEach(chunk -> store.appendStagedChunk(1, chunk));
      WriteSet writes = new WriteSet();
      writes.addStagedSegments(1, List.of(1L));
      try (ReadView view = store.createView(FragmentStore.LATEST, writes)) {
        assertThat(view.findDuplicateKey(List.of(1L))).isNull();
      }
      store.applyWrites(writes, ++timestamp);
      encodeNanos += encodedNanos - startNanos;
      checkNanos += System.nanoTime() - encodedNanos;
      checkpoint();
    }
    printRate("sort and encode", rowCount, encodeNanos);
    printRate("stage, check duplicates and commit", rowCount, checkNanos);
    System.out.printf(
        Locale.ROOT, "%.2f bytes a row%n", (double) store.getMetrics().fileBytes() / rowCount);
  }

  private void measureScans() {
    try (ReadView view = store.createView(timestamp, null)) {
      for (int[] selection :
          new int[][] {null, IntStream.range(0, 82).map(row -> row * 50).toArray()}) {
        long[] bestNanos = new long[COLUMN_NAMES.size()];
        Arrays.fill(bestNanos, Long.MAX_VALUE);
        for (int scan = 0; scan < ROUND_COUNT * bestNanos.length; scan++) {
          int column = scan % bestNanos.length;
          long startNanos = System.nanoTime();
          scanColumn(view, column, selection);
          bestNanos[column] = Math.min(bestNanos[column], System.nanoTime() - startNanos);
        }
        for (int column = 0; column < bestNanos.length; column++) {
          String name = (selection == null ? "scan " : "scan 2% of ") + COLUMN_NAMES.get(column);
          printRate(name, view.estimateRowCount(1), bestNanos[column]);
        }
      }
    }
  }

  private static void scanColumn(ReadView view, int column, int[] selection) {
    ScanCursor cursor = view.createCursor();
    LongVector values = new LongVector();
    for (Morsel morsel : view.planScan(1, Partitioning.ALL_SLICES, ScanConstraint.ALL_ROWS)) {
      cursor.openMorsel(morsel);
      for (int count = cursor.nextBatch(); count > 0; count = cursor.nextBatch()) {
        if (selection == null) {
          cursor.readColumn(column, values);
        } else {
          cursor.readSelected(column, selection, count / 50, values);
        }
      }
    }
  }

  private void measurePointOperations(boolean isShuffled) {
    List<List<Object>> rows =
        new ArrayList<>(Stream.generate(this::generateRow).limit(200_000).toList());
    if (isShuffled) {
      Collections.shuffle(rows, random);
    }
    List<ByteString> keys = rows.stream().map(row -> StoreFixture.encodeKey(SCHEMA, row)).toList();
    long startNanos = System.nanoTime();
    for (int index = 0; index < rows.size(); index++) {
      WriteSet writes = new WriteSet();
      store.readKey(1, keys.get(index), FragmentStore.LATEST, writes);
      writes.insertRow(1, keys.get(index), rows.get(index));
      store.applyWrites(writes, ++timestamp);
    }
    printRate(
        "check and insert, keys " + (isShuffled ? "shuffled" : "ascending"),
        rows.size(),
        System.nanoTime() - startNanos);
    startNanos = System.nanoTime();
    checkpoint();
    printRate("flush", rows.size(), System.nanoTime() - startNanos);
    measureReads("read a random row of a segment", sampledKeys);
    measureReads(
        "read one of 4 hot rows of a segment",
        IntStream.range(0, 200_000).mapToObj(index -> sampledKeys.get(index % 4 * 999)).toList());
  }

  private void measureReads(String name, List<ByteString> keys) {
    long startNanos = System.nanoTime();
    for (ByteString key : keys) {
      while (store.readRow(1, key, FragmentStore.LATEST, null) instanceof ReadResult.Cold cold) {
        simulation.runUntilComplete(cold.loaded(), StoreFixture.TIMEOUT);
      }
    }
    printRate(name, keys.size(), System.nanoTime() - startNanos);
  }
}
