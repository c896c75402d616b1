package io.lepanto.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damages each kind of file in turn: the store must report it, and never give a wrong answer. */
final class StoreDamageTest {
  private static final TableSchema SCHEMA =
      StoreFixture.createSchema(1, 1, Representation.LONG, Representation.BYTES);

  private final StoreFixture fixture = new StoreFixture();
  private final SimulatedDisk disk = fixture.node.getDisk();
  private List<List<Object>> expectedRows;
  private SimulatedDisk.Image image;

  /** Writes flushed, committed, staged and partial segments, wide values and delete vectors. */
  @BeforeEach
  void createCheckpoint() {
    fixture.createTable(SCHEMA, 1);
    fixture.loadRows(SCHEMA, createRows(0, 100), 2);
    fixture.putRows(SCHEMA, createRows(90, 200), 3);
    fixture.stageRows(SCHEMA, createRows(200, 210), List.of());
    fixture.store.appendStagedChunk(50, new StagedChunk(1000, 0, ByteBuffer.allocate(100)));
    fixture.checkpoint();
    expectedRows = fixture.scanRows(1, 3);
    fixture.node.losePower();
    image = disk.createImage();
    fixture.restart();
    assertThat(disk.listFiles()).hasSize(6);
  }

  private static List<List<Object>> createRows(long firstId, long endId) {
    return LongStream.range(firstId, endId)
        .mapToObj(
            id ->
                List.<Object>of(
                    id, ByteString.encodeUtf8(Long.toString(id).repeat(id % 9 == 0 ? 300 : 2))))
        .toList();
  }

  private void restoreImage() {
    fixture.node.losePower();
    disk.restoreImage(image);
    fixture.restart();
    fixture.reportedDamage.clear();
  }

  private void writeFile(String path, byte[] content) {
    try (DiskFile file = disk.openFile(path)) {
      file.write(0, ByteBuffer.wrap(content), IoPriority.QUERY);
      file.truncate(content.length);
      file.sync();
    }
  }

  @Test
  void refusesToOpenTruncatedFiles() {
    for (String path : disk.listFiles()) {
      byte[] content = disk.readFile(path, IoPriority.QUERY);
      for (int size : new int[] {0, 3, content.length / 2, content.length - 1}) {
        writeFile(path, Arrays.copyOf(content, size));
        StoreFixture.assertFails(SqlState.DATA_CORRUPTED, fixture::restart);
        restoreImage();
      }
    }
  }

  @Test
  void refusesToOpenWithMissingFiles() {
    for (String path : disk.listFiles()) {
      disk.deletePath(path);
      disk.syncDirectory(StoreFixture.DIRECTORY);
      StoreFixture.assertFails(SqlState.DATA_CORRUPTED, fixture::restart);
      restoreImage();
    }
  }

  @Test
  void detectsFlippedBitsAndNeverServesThem() {
    for (String path : disk.listFiles()) {
      byte[] content = disk.readFile(path, IoPriority.QUERY);
      for (int offset = content.length - 1;
          offset >= 0;
          offset -= 1 + (content.length - offset) / 25) {
        byte[] damaged = content.clone();
        damaged[offset] ^= (byte) (1 << (offset % 8));
        writeFile(path, damaged);
        StoreFixture.assertFails(
            SqlState.DATA_CORRUPTED,
            () -> fixture.await(fixture.store.verifyChecksums(Duration.ZERO)));
        StoreFixture.assertFails(
            SqlState.DATA_CORRUPTED, () -> fixture.engine.verifyStore(StoreFixture.DIRECTORY));
        try {
          fixture.restart();
          assertThat(fixture.scanRows(1, 3)).hasSameSizeAs(expectedRows).containsAll(expectedRows);
        } catch (DatabaseException failure) {
          assertThat(failure.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED);
        }
        restoreImage();
      }
    }
  }

  @Test
  void reportsDamageThatScanFinds() {
    for (String path : disk.listFiles()) {
      writeFile(path, new byte[disk.readFile(path, IoPriority.QUERY).length]);
    }
    StoreFixture.assertFails(SqlState.DATA_CORRUPTED, () -> fixture.scanRows(1, 3));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertThat(fixture.reportedDamage).isNotEmpty();
  }

  @Test
  void recoversOldOrNewCheckpointAfterPowerLossAtEveryStep() {
    boolean isComplete = false;
    for (int operationCount = 1; !isComplete; operationCount++) {
      fixture.putRows(SCHEMA, createRows(50, 300), 4);
      fixture.loadRows(SCHEMA, createRows(300, 400), 5);
      disk.losePowerAfter(operationCount);
      CompletableFuture<StoreCheckpoint> checkpoint =
          fixture.store.createCheckpoint(2, new byte[0]);
      fixture.simulation.runFor(Duration.ofSeconds(5));
      isComplete = fixture.node.isRunning();
      fixture.restart();
      boolean isNew = fixture.store.getRecoveredIndex() == 2;
      assertThat(isNew || !checkpoint.isDone()).isTrue();
      assertThat(fixture.scanRows(1, FragmentStore.LATEST))
          .containsExactlyInAnyOrderElementsOf(createRows(0, isNew ? 400 : 200));
      fixture.engine.verifyStore(StoreFixture.DIRECTORY);
      restoreImage();
    }
  }
}
