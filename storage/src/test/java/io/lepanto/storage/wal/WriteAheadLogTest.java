package io.lepanto.storage.wal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.io.IoPriority;
import io.lepanto.simulation.SimulatedDisk;
import io.lepanto.simulation.SimulatedNode;
import io.lepanto.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WriteAheadLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A log on one simulated node, whose payloads are a function of their position. */
  private static final class Fixture {
    final Simulation simulation;
    final SimulatedNode node;
    WriteAheadLog log;
    long epoch = 1;
    long checkpointIndex = -1;

    Fixture(long seed) {
      simulation = new Simulation(seed, 1);
      node = simulation.getNode(0);
      log = openLog();
      log.clearLoss();
      waitUntilSynced();
    }

    WriteAheadLog openLog() {
      WriteAheadLog opened =
          WriteAheadLog.openLog(node.start(_ -> {}), "log", 8_192, checkpointIndex);
      opened.start(() -> {});
      return opened;
    }

    void restartAfterPowerLoss() {
      node.losePower();
      log = openLog();
      epoch++;
    }

    void appendEntries(int count) {
      for (int step = 0; step < count; step++) {
        LogPosition position = new LogPosition(epoch, log.getLastPosition().index() + 1);
        log.appendEntry(new LogEntry(epoch, position.index(), createPayload(position)));
      }
    }

    /** Inverts one bit of the payload at {@code index}, which must be in the first epoch. */
    void damageEntry(long index) {
      SimulatedDisk disk = node.getDisk();
      String payload = new String(createPayload(new LogPosition(1, index)), ISO_8859_1);
      for (String path : disk.listFiles()) {
        byte[] content = disk.readFile(path, IoPriority.LOG);
        int offset = new String(content, ISO_8859_1).indexOf(payload);
        if (offset >= 0) {
          content[offset] ^= 1;
          disk.openFile(path).rewriteAndSync(0, ByteBuffer.wrap(content));
        }
      }
    }

    List<Long> readIndexes(long previousIndex, long lastIndex) {
      CompletableFuture<List<LogEntry>> entries = new CompletableFuture<>();
      log.readRange(
          new LogPosition(1, previousIndex),
          new LogPosition(1, lastIndex),
          10_000,
          entries::complete);
      return simulation.runUntilComplete(entries, TIMEOUT).stream().map(LogEntry::index).toList();
    }

    void waitUntilSynced() {
      simulation.runUntil(log::isSynced, TIMEOUT);
    }

    /** Reads from the disk until the end, skipping what the log discards. */
    List<LogEntry> readAllEntries() {
      log.evictThrough(Long.MAX_VALUE);
      List<LogEntry> entries = new ArrayList<>();
      long readIndex = log.getBaseIndex();
      while (readIndex < log.getLastPosition().index()) {
        CompletableFuture<List<LogEntry>> batch = new CompletableFuture<>();
        log.readEntries(readIndex + 1, 1_000, batch::complete);
        entries.addAll(simulation.runUntilComplete(batch, TIMEOUT));
        readIndex = Math.max(readIndex + batch.join().size(), log.getBaseIndex());
      }
      for (LogEntry entry : entries) {
        assertThat(entry.payload()).isEqualTo(createPayload(entry.getPosition()));
      }
      return entries;
    }
  }

  @Test
  void overwritesTheRestOfTheLastPage() {
    SimulatedDisk disk = new SimulatedDisk(new Random(1));
    SegmentFile file = new SegmentFile(disk, "log/reused.log", 8_192, true);
    file.getFile().rewriteAndSync(0, ISO_8859_1.encode("x".repeat(8_192)));
    int version = DiskFormat.LOG_SEGMENT.getActiveVersion();
    LogSegment segment =
        new LogSegment(file, new LogFormat.Header(version, 1, 1, LogPosition.ORIGIN, false));
    LogEntry entry = new LogEntry(1, 1, new byte[] {1});
    segment.addEntry(entry);

    segment.prepareWrite(List.of(entry), true, new BinaryWriter()).run();

    int paddingBytes = 4_096 - LogFormat.HEADER_BYTES - LogFormat.getRecordBytes(entry);
    assertThat(new String(disk.readFile(file.getPath(), IoPriority.LOG), ISO_8859_1))
        .endsWith("\0".repeat(paddingBytes) + "x".repeat(4_096));
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsDurableEntriesThroughTruncationsAndPowerLoss(long seed) {
    Fixture fixture = new Fixture(seed);
    RandomGenerator random = fixture.simulation.getRandom();
    for (int round = 0; round < 10; round++) {
      fixture.node.getDisk().losePowerAfter(1 + random.nextInt(150));
      while (fixture.node.isRunning()) {
        changeLogAtRandom(fixture, random);
        fixture.simulation.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
      }
      LogOutline expected = fixture.log.getOutline();
      long durableIndex = fixture.log.getDurableIndex();
      fixture.restartAfterPowerLoss();
      assertThat(fixture.log.getLostPosition())
          .as("a torn write is no damage")
          .isEqualTo(LogPosition.ORIGIN);
      if (durableIndex > expected.base().index()) {
        LogOutline actual = fixture.log.getOutline();
        assertThat(actual.containsPosition(expected.base())).isTrue();
        assertThat(actual.containsPosition(expected.getPosition(durableIndex))).isTrue();
      }
      assertThat(fixture.readAllEntries())
          .hasSize((int) (fixture.log.getLastPosition().index() - fixture.log.getBaseIndex()))
          .allMatch(entry -> fixture.log.getOutline().containsPosition(entry.getPosition()));
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void neverReturnsDamagedEntries(long seed) {
    Fixture fixture = new Fixture(seed);
    fixture.appendEntries(100);
    fixture.waitUntilSynced();
    List<String> paths = fixture.node.getDisk().listFiles();
    fixture.node.getDisk().corruptFile(paths.get((int) seed % paths.size()));
    if (seed % 2 == 0) {
      fixture.restartAfterPowerLoss();
    }
    assertThat(fixture.readAllEntries()).hasSizeLessThanOrEqualTo(100);
  }

  @Test
  void keepsEntriesOnBothSidesOfDamageThatLaterRecordProves() {
    Fixture fixture = new Fixture(1);
    byte[] staleEnd = fixture.node.getDisk().readFile("log/end", IoPriority.LOG);
    fixture.appendEntries(30);
    fixture.waitUntilSynced();
    fixture.appendEntries(1);
    fixture.waitUntilSynced();
    fixture.damageEntry(29);
    fixture.node.getDisk().replaceFile("log/end", staleEnd, IoPriority.LOG);
    fixture.checkpointIndex = 0;
    fixture.restartAfterPowerLoss();

    assertThat(fixture.log.getLastPosition()).isEqualTo(new LogPosition(1, 28));
    assertThat(fixture.log.getLostPosition()).isEqualTo(new LogPosition(1, 31));
    assertThat(fixture.readIndexes(29, 31)).containsExactly(30L, 31L);
  }

  @Test
  void keepsEntriesOnBothSidesOfDamageFoundByRead() {
    Fixture fixture = new Fixture(1);
    fixture.appendEntries(31);
    fixture.waitUntilSynced();
    fixture.log.evictThrough(Long.MAX_VALUE);
    fixture.damageEntry(29);

    assertThat(fixture.readIndexes(28, 31)).isEmpty();
    fixture.simulation.runFor(TIMEOUT);
    assertThat(fixture.readIndexes(27, 28)).containsExactly(28L);
    assertThat(fixture.readIndexes(29, 31)).containsExactly(30L, 31L);
  }

  @Test
  void remembersDamagedLastEntryUntilLossIsCleared() {
    Fixture fixture = new Fixture(1);
    fixture.appendEntries(30);
    fixture.simulation.runFor(TIMEOUT);
    fixture.damageEntry(30);
    for (int restart = 0; restart < 2; restart++) {
      fixture.restartAfterPowerLoss();
      assertThat(fixture.log.getLostPosition()).isEqualTo(new LogPosition(1, 30));
    }
    fixture.log.clearLoss();
    fixture.waitUntilSynced();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.log.getLostPosition()).isEqualTo(LogPosition.ORIGIN);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void rewritesRecoveredEntriesWhoseSyncFailed(long seed) {
    Fixture fixture = new Fixture(seed);
    fixture.appendEntries((int) seed);
    fixture.simulation.runFor(TIMEOUT);
    fixture.node.getDisk().failNextSync();
    fixture.appendEntries(3);
    fixture.simulation.runUntil(() -> !fixture.node.isRunning(), TIMEOUT);
    long expectedIndex = fixture.openLog().getDurableIndex();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.log.getDurableIndex()).isEqualTo(expectedIndex).isGreaterThan(seed);
  }

  @Test
  void reusesFilesOfDiscardedEntries() {
    Fixture fixture = new Fixture(1);
    for (int round = 0; round < 200; round++) {
      fixture.appendEntries(20);
      fixture.waitUntilSynced();
      fixture.log.discardThrough(fixture.log.getDurableIndex());
    }
    fixture.simulation.runFor(TIMEOUT);
    assertThat(fixture.node.getDisk().listFiles()).hasSizeLessThan(5);
  }

  @Test
  void waitsWhileDiskIsFull() {
    Fixture fixture = new Fixture(1);
    fixture.node.getDisk().setCapacityBytes(1_000);
    fixture.appendEntries(50);
    fixture.simulation.runFor(TIMEOUT);
    assertThat(fixture.log.getDurableIndex()).isLessThan(50);
    fixture.node.getDisk().setCapacityBytes(1_000_000);
    fixture.waitUntilSynced();
    assertThat(fixture.readAllEntries()).hasSize(50);
  }

  @Test
  void stopsNodeWhenSyncFails() {
    Fixture fixture = new Fixture(1);
    fixture.simulation.runFor(TIMEOUT);
    fixture.node.getDisk().failNextSync();
    fixture.appendEntries(1);
    fixture.simulation.runUntil(() -> !fixture.node.isRunning(), TIMEOUT);
    assertThat(fixture.log.getDurableIndex()).isZero();
  }

  @Test
  void findsLastCommonPositionOfDivergentLogs() {
    LogOutline first = createOutline(LogPosition.ORIGIN, 1, 5, 2, 9);
    assertThat(first.findCommonPosition(createOutline(new LogPosition(1, 3), 1, 5, 2, 7, 3, 12)))
        .contains(new LogPosition(2, 7));
    assertThat(first.findCommonPosition(createOutline(new LogPosition(3, 8), 3, 12))).isEmpty();
  }

  private static LogOutline createOutline(LogPosition base, long... epochsAndIndexes) {
    LogOutline outline = LogOutline.createEmpty(base);
    for (int slot = 0; slot < epochsAndIndexes.length; slot += 2) {
      outline =
          outline.extendTo(new LogPosition(epochsAndIndexes[slot], epochsAndIndexes[slot + 1]));
    }
    return outline;
  }

  private static void changeLogAtRandom(Fixture fixture, RandomGenerator random) {
    WriteAheadLog log = fixture.log;
    long lastIndex = log.getLastPosition().index();
    switch (random.nextInt(20)) {
      case 0, 1 -> {
        log.truncateAfter(Math.max(log.getBaseIndex(), lastIndex - random.nextInt(20)));
        fixture.epoch++;
      }
      case 2 -> log.resetLog(new LogPosition(++fixture.epoch, random.nextLong(lastIndex + 50)));
      case 3 -> log.discardThrough(log.getDurableIndex() - random.nextInt(20));
      default -> fixture.appendEntries(random.nextInt(8));
    }
  }

  private static byte[] createPayload(LogPosition position) {
    Random random = new Random(position.epoch() * 1_000_003 + position.index());
    byte[] payload = new byte[random.nextInt(300)];
    random.nextBytes(payload);
    return payload;
  }
}
