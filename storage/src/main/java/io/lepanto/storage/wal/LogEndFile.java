package io.lepanto.storage.wal;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.ChecksummedRecord;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.NodeEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Records how far a log was synced, outside its segments. A recovery that finds less knows that
 * entries are lost, even if the last record is damaged or the last segment is truncated or deleted.
 *
 * <p>Slot 0 is written after each sync of the log, and no commit waits for it to become durable. A
 * second later the same is written to slot 1 or 2, in turn, and synced. A power loss therefore
 * leaves at least one valid slot, which is at most about a second old.
 */
final class LogEndFile {
  static final String NAME = "end";

  private static final ChecksummedRecord ENVELOPE =
      new ChecksummedRecord(0x4C455045, DiskFormat.LOG_END);
  private static final int SLOT_BYTES = 4_096;
  private static final int SLOT_COUNT = 3;
  private static final Duration SYNC_DELAY = Duration.ofSeconds(1);

  /**
   * The content of a slot. The one with the highest {@code revision} counts.
   *
   * @param synced the end of segment {@code sequence} at one of its syncs
   * @param committed the latest position that the log was told is committed
   * @param lost what {@link WriteAheadLog#getLostPosition} returns
   */
  record LogEnd(
      long revision, long sequence, LogPosition synced, LogPosition committed, LogPosition lost) {
    static final LogEnd INITIAL =
        new LogEnd(0, 0, LogPosition.ORIGIN, LogPosition.ORIGIN, LogPosition.ORIGIN);

    LogEnd withLoss(LogPosition newLost) {
      return new LogEnd(revision + 1, sequence, synced, committed, newLost);
    }

    LogEnd withSync(long newSequence, LogPosition newSynced, LogPosition newCommitted) {
      return new LogEnd(revision + 1, newSequence, newSynced, committed.max(newCommitted), lost);
    }

    byte[] encode() {
      return ENVELOPE.encode(
          writer -> {
            writer.writeLong(revision);
            writer.writeLong(sequence);
            List.of(synced, committed, lost).forEach(position -> position.writeTo(writer));
          });
    }
  }

  private final NodeEnvironment environment;
  private final DiskFile file;
  private final AtomicReference<LogEnd> latest;
  private LogEnd durable;
  private int lastSyncedSlot;
  private boolean isSyncScheduled;
  private boolean isSyncing;

  /** Opens or creates the file, and makes {@code end} its durable content. Blocks. */
  LogEndFile(NodeEnvironment environment, String directory, LogEnd end) {
    this.environment = environment;
    Disk disk = environment.disk();
    String path = directory + "/" + NAME;
    byte[] content = readContent(disk, directory);
    if (content == null) {
      ByteBuffer slots = ByteBuffer.allocate(SLOT_COUNT * SLOT_BYTES);
      lastSyncedSlot = 1;
      disk.createDirectories(directory);
      disk.replaceFile(path, slots.put(SLOT_BYTES, end.encode()).array(), IoPriority.LOG);
      file = disk.openFile(path);
    } else {
      file = disk.openFile(path);
      file.rewriteAndSync(0, ByteBuffer.wrap(content));
      syncNextSlot(end);
    }
    latest = new AtomicReference<>(end);
    durable = end;
  }

  /** Returns the latest valid slot, or null if the file is missing or damaged. Blocks. */
  static @Nullable LogEnd readEnd(Disk disk, String directory) {
    byte[] content = readContent(disk, directory);
    LogEnd latestEnd = null;
    for (int start = 0; content != null && start < content.length; start += SLOT_BYTES) {
      BinaryReader reader = ENVELOPE.decode(Arrays.copyOfRange(content, start, start + SLOT_BYTES));
      if (reader != null) {
        LogEnd end =
            new LogEnd(
                reader.readLong(),
                reader.readLong(),
                LogPosition.readFrom(reader),
                LogPosition.readFrom(reader),
                LogPosition.readFrom(reader));
        latestEnd = latestEnd == null || end.revision() > latestEnd.revision() ? end : latestEnd;
      }
    }
    return latestEnd;
  }

  LogEnd getEnd() {
    return Objects.requireNonNull(latest.get());
  }

  /** Returns whether a loss has been cleared in memory only. */
  boolean isClearingLoss() {
    return !durable.lost().equals(getEnd().lost());
  }

  /** Runs on the thread that has just synced segment {@code sequence}. Blocks. */
  void recordSync(long sequence, LogPosition synced, LogPosition committed) {
    writeSlot(0, latest.updateAndGet(end -> end.withSync(sequence, synced, committed)));
  }

  /** Records that nothing after {@code last}, where the log ends now, is missing. */
  void clearLoss(LogPosition last) {
    if (!getEnd().lost().equals(LogPosition.ORIGIN)) {
      latest.updateAndGet(
          end ->
              end.withLoss(LogPosition.ORIGIN)
                  .withSync(
                      end.sequence(),
                      last.isBefore(end.synced()) ? LogPosition.ORIGIN : end.synced(),
                      end.committed()));
      startSync();
    }
  }

  /** Makes the recorded changes durable after a delay. */
  void scheduleSync() {
    if (!isSyncScheduled) {
      isSyncScheduled = true;
      environment
          .eventLoop()
          .schedule(
              SYNC_DELAY,
              () -> {
                isSyncScheduled = false;
                startSync();
              });
    }
  }

  void close() {
    file.close();
  }

  private void startSync() {
    LogEnd end = getEnd();
    if (isSyncing || end.equals(durable)) {
      return;
    }
    isSyncing = true;
    LogWrites.submitWrite(
        environment,
        () -> syncNextSlot(end),
        () -> {
          isSyncing = false;
          durable = end;
          if (isClearingLoss()) {
            startSync();
          } else {
            scheduleSync();
          }
        });
  }

  private void syncNextSlot(LogEnd end) {
    int slot = lastSyncedSlot % 2 + 1;
    writeSlot(slot, end);
    LogWrites.syncFile(file);
    lastSyncedSlot = slot;
  }

  /** Writes a whole page, since that of an idle log would otherwise be read first. */
  private void writeSlot(int slot, LogEnd end) {
    file.write(
        (long) slot * SLOT_BYTES,
        ByteBuffer.allocate(SLOT_BYTES).put(0, end.encode()),
        IoPriority.LOG);
  }

  private static byte @Nullable [] readContent(Disk disk, String directory) {
    String path = directory + "/" + NAME;
    byte[] content = disk.exists(path) ? disk.readFile(path, IoPriority.LOG) : new byte[0];
    return content.length == SLOT_COUNT * SLOT_BYTES ? content : null;
  }
}
