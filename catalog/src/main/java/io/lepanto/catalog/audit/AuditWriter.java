package io.lepanto.catalog.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a node's audit records on a thread of its own, and sends each batch to the next node of
 * the ring, which keeps a mirror. What cannot be queued or written is counted in a gap record.
 */
public final class AuditWriter implements AuditSink, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditWriter.class);

  record Batch(AuditCategory category, byte[] lines) {}

  private static final MessageType<Batch> MIRROR =
      new MessageType<>("audit.mirror", Batch.class, TrafficClass.BULK);

  private static final Duration WRITE_DELAY = Duration.ofMillis(50);
  private static final Duration SYNC_DELAY = Duration.ofSeconds(1);
  private static final Duration OPTIONAL_SYNC_PERIOD = Duration.ofSeconds(10);
  private static final int OPTIONAL_SYNCS_PER_PERIOD = 16;
  private static final long CLOSE_TIMEOUT_SECONDS = 2;
  private static final int MAX_QUEUE_BYTES = 4 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 128;
  private static final int BATCH_LENGTH = 64 << 10;
  private static final long MAX_LOG_BYTES = 128 << 20;

  /** Each log takes at most 0.5% of the disk. */
  private static final int DISK_DIVISOR = 200;

  private record Entry(Supplier<AuditRecord> record, int byteCount) {}

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final long maxFileBytes;
  private final List<Log> logs;
  private final AtomicLong lostCount = new AtomicLong();
  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private final AtomicBoolean isSyncScheduled = new AtomicBoolean();
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("audit").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private boolean isFailing;
  private long optionalSyncPeriod;
  private int optionalSyncCount;

  public AuditWriter(NodeEnvironment environment, Rpc rpc) {
    this.environment = environment;
    this.rpc = rpc;
    maxFileBytes =
        Math.min(MAX_LOG_BYTES, environment.disk().getTotalBytes() / DISK_DIVISOR)
            / AuditFiles.FILE_COUNT;
    logs = Stream.of(AuditCategory.values()).map(Log::new).toList();
    rpc.registerMessageHandler(
        MIRROR, (_, batch) -> logs.get(batch.category().ordinal()).mirrorLines(batch.lines()));
  }

  @Override
  public void addRecord(AuditCategory category, Supplier<AuditRecord> record, int textBytes) {
    logs.get(category.ordinal()).addEntry(new Entry(record, RECORD_OVERHEAD_BYTES + textBytes));
    scheduleOnce(isWriteScheduled, WRITE_DELAY, this::writeLogs);
  }

  @Override
  public CompletableFuture<Void> syncRecords() {
    return CompletableFuture.runAsync(this::syncLogs, executor);
  }

  @Override
  public boolean tryAcquireOptionalSync() {
    long period = environment.clock().getNanos() / OPTIONAL_SYNC_PERIOD.toNanos();
    optionalSyncCount = period == optionalSyncPeriod ? optionalSyncCount + 1 : 1;
    optionalSyncPeriod = period;
    return optionalSyncCount <= OPTIONAL_SYNCS_PER_PERIOD;
  }

  @Override
  public long getLostCount() {
    return lostCount.get();
  }

  @Override
  public void close() {
    syncRecords()
        .thenRunAsync(() -> streamFiles().forEach(AuditFiles::closeFile), executor)
        .orTimeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete((_, _) -> executor.shutdownNow())
        .join();
  }

  private void scheduleOnce(AtomicBoolean isScheduled, Duration delay, Runnable task) {
    if (!isScheduled.get() && !isScheduled.getAndSet(true)) {
      executor.schedule(
          () -> {
            isScheduled.set(false);
            task.run();
          },
          delay.toNanos(),
          TimeUnit.NANOSECONDS);
    }
  }

  private void writeLogs() {
    logs.forEach(Log::writeEntries);
  }

  private void syncLogs() {
    writeLogs();
    streamFiles().forEach(files -> tryDiskAccess(files::syncFile));
  }

  private Stream<AuditFiles> streamFiles() {
    return logs.stream().flatMap(log -> Stream.of(log.ownFiles, log.mirrorFiles));
  }

  private boolean tryAppend(AuditFiles files, byte[] lines) {
    scheduleOnce(isSyncScheduled, SYNC_DELAY, this::syncLogs);
    isFailing = !tryDiskAccess(() -> files.appendLines(lines, maxFileBytes));
    return !isFailing;
  }

  private boolean tryDiskAccess(Runnable access) {
    try {
      access.run();
      return true;
    } catch (DatabaseException error) {
      if (!isFailing) {
        LOGGER.warn("Cannot write the audit log: {}", error.getMessage());
      }
      return false;
    }
  }

  /** The queue and the files of one category. */
  private final class Log {
    private final AuditCategory category;
    private final AuditFiles ownFiles;
    private final AuditFiles mirrorFiles;
    private final AtomicLong mirrorBacklogBytes = new AtomicLong();
    private final AtomicLong unreportedCount = new AtomicLong();
    private List<Entry> entries = new ArrayList<>();
    private int queuedBytes;

    Log(AuditCategory category) {
      this.category = category;
      int nodeId = environment.nodeId();
      ownFiles = new AuditFiles(environment.disk(), nodeId, category);
      mirrorFiles =
          new AuditFiles(
              environment.disk(), Math.floorMod(nodeId - 1, environment.nodeCount()), category);
    }

    synchronized void addEntry(Entry entry) {
      if (queuedBytes < MAX_QUEUE_BYTES) {
        queuedBytes += entry.byteCount();
        entries.add(entry);
      } else {
        countLosses(1);
      }
    }

    void mirrorLines(byte[] lines) {
      if (mirrorBacklogBytes.get() < MAX_QUEUE_BYTES) {
        mirrorBacklogBytes.addAndGet(lines.length);
        executor.execute(
            () -> {
              mirrorBacklogBytes.addAndGet(-lines.length);
              tryAppend(mirrorFiles, lines);
            });
      }
    }

    void writeEntries() {
      StringBuilder lines = new StringBuilder();
      int lineCount = 0;
      for (var remaining = takeEntries().iterator(); remaining.hasNext(); ) {
        remaining.next().record().get().appendLine(lines);
        lineCount++;
        if (lines.length() >= BATCH_LENGTH || !remaining.hasNext()) {
          countLosses(tryWrite(lines) ? 0 : lineCount);
          lineCount = 0;
        }
      }
      long count = unreportedCount.get();
      if (count > 0) {
        AuditRecord.createGap(Instant.now(), "records were not written: count=" + count)
            .appendLine(lines);
        unreportedCount.addAndGet(tryWrite(lines) ? -count : 0);
      }
    }

    private synchronized List<Entry> takeEntries() {
      List<Entry> taken = entries;
      entries = new ArrayList<>();
      queuedBytes = 0;
      return taken;
    }

    /** Empties {@code lines} into both copies, and returns whether the local one took them. */
    private boolean tryWrite(StringBuilder lines) {
      byte[] bytes = lines.toString().getBytes(UTF_8);
      lines.setLength(0);
      rpc.sendMessage(
          (environment.nodeId() + 1) % environment.nodeCount(), MIRROR, new Batch(category, bytes));
      return tryAppend(ownFiles, bytes);
    }

    private void countLosses(int count) {
      lostCount.addAndGet(count);
      unreportedCount.addAndGet(count);
    }
  }
}
