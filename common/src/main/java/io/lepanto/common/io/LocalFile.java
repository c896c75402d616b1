package io.lepanto.common.io;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A file of a {@link LocalDisk}. A {@code FileChannel} closes when any thread that uses it is
 * interrupted, so one cancelled query would break every reader of a segment. An asynchronous
 * channel that runs on the calling thread makes the same system calls and ignores interrupts.
 */
final class LocalFile implements DiskFile {
  /** Bounds the JDK's per-thread copy buffer and the time that a log write waits in the device. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private static final int NOT_OPENED = -2;
  private static final int PAGE_BYTES = 4096;

  /**
   * A {@code struct cachestat_range}, and a {@code struct cachestat} that starts with the pages
   * cached.
   */
  private static final int CACHESTAT_LONG_COUNT = 7;

  private static final ExecutorService CALLING_THREAD = new CallingThreadExecutor();

  private final Path path;
  private final RateLimiter rateLimiter;
  private final Runnable fullListener;
  private final AsynchronousFileChannel channel;

  /** Only files that are read by key spend a second descriptor. */
  private volatile @Nullable PageCacheReader cacheReader;

  /** Only files that are scanned spend this one. */
  private volatile int directDescriptor = NOT_OPENED;

  LocalFile(Path path, RateLimiter rateLimiter, Runnable fullListener, OpenOption... options) {
    this.fullListener = fullListener;
    this.path = path;
    this.rateLimiter = rateLimiter;
    try {
      channel =
          AsynchronousFileChannel.open(
              path, Set.of(options), CALLING_THREAD, FileModes.PRIVATE_FILE);
    } catch (IOException failure) {
      throw LocalDisk.createIoError("open", path, failure);
    }
  }

  @Override
  public boolean tryReadCached(long position, byte[] output, int offset, int length) {
    PageCacheReader reader = cacheReader;
    return reader != null && reader.tryRead(position, output, offset, length);
  }

  @Override
  public boolean isCached(long position, int length) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment fields = arena.allocate(ValueLayout.JAVA_LONG, CACHESTAT_LONG_COUNT);
      fields.setAtIndex(ValueLayout.JAVA_LONG, 0, position);
      fields.setAtIndex(ValueLayout.JAVA_LONG, 1, length);
      SystemCall.CACHESTAT.invoke(
          getDirectDescriptor(), fields.address(), fields.address() + 2L * Long.BYTES);
      return fields.getAtIndex(ValueLayout.JAVA_LONG, 2) * PAGE_BYTES >= length;
    }
  }

  /** Returns a descriptor with {@code O_DIRECT}, or {@link SystemCall#FAILED}. */
  int getDirectDescriptor() {
    if (directDescriptor == NOT_OPENED) {
      openDirectDescriptor();
    }
    return directDescriptor;
  }

  @Override
  public void read(long position, ByteBuffer destination, IoPriority priority) {
    // A throttle stands for a device without a page cache.
    if (priority == IoPriority.FOREGROUND && cacheReader == null && rateLimiter.isUnlimited()) {
      openCacheReader();
    }
    long offset = position;
    while (destination.hasRemaining()) {
      int byteCount = getResult("read", channel.read(admitChunk(destination, priority), offset));
      if (byteCount < 0) {
        throw new DatabaseException(
            SqlState.DATA_CORRUPTED,
            "unexpected end of file \"%s\": position=%d, missingBytes=%d"
                .formatted(path, offset, destination.remaining()));
      }
      destination.position(destination.position() + byteCount);
      offset += byteCount;
    }
  }

  @Override
  public void write(long position, ByteBuffer source, IoPriority priority) {
    long offset = position;
    while (source.hasRemaining()) {
      int byteCount = getResult("write", channel.write(admitChunk(source, priority), offset));
      source.position(source.position() + byteCount);
      offset += byteCount;
    }
  }

  @Override
  public void sync() {
    forceChannel(false);
  }

  void syncWithMetadata() {
    forceChannel(true);
  }

  @Override
  public long getSize() {
    try {
      return channel.size();
    } catch (IOException failure) {
      throw LocalDisk.createIoError("stat", path, failure);
    }
  }

  @Override
  public void truncate(long size) {
    try {
      channel.truncate(size);
    } catch (IOException failure) {
      throw LocalDisk.createIoError("truncate", path, failure);
    }
  }

  @Override
  public synchronized void close() {
    if (directDescriptor != NOT_OPENED) {
      SystemCall.closeFile(directDescriptor);
    }
    directDescriptor = SystemCall.FAILED;
    if (cacheReader != null) {
      cacheReader.close();
    }

    try {
      channel.close();
    } catch (IOException failure) {
      throw LocalDisk.createIoError("close", path, failure);
    }
  }

  private synchronized void openDirectDescriptor() {
    if (directDescriptor == NOT_OPENED) {
      directDescriptor = SystemCall.openFile(path, SystemCall.O_DIRECT);
    }
  }

  private synchronized void openCacheReader() {
    if (cacheReader == null && channel.isOpen()) {
      cacheReader = PageCacheReader.open(path);
    }
  }

  private void forceChannel(boolean includesMetadata) {
    try {
      channel.force(includesMetadata);
    } catch (IOException failure) {
      throw LocalDisk.createIoError("sync", path, failure);
    }
  }

  /** Returns a view of the next chunk of {@code buffer} once the throttle admits it. */
  private ByteBuffer admitChunk(ByteBuffer buffer, IoPriority priority) {
    int length = Math.min(buffer.remaining(), MAX_TRANSFER_BYTES);
    awaitThrottle(rateLimiter, length, priority);
    return buffer.slice(buffer.position(), length);
  }

  static void awaitThrottle(RateLimiter limiter, int byteCount, IoPriority priority) {
    long waitNanos = limiter.reserveBytes(byteCount, priority.isUrgent());
    long deadlineNanos = System.nanoTime() + waitNanos;
    while (waitNanos > 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(waitNanos);
      waitNanos = deadlineNanos - System.nanoTime();
    }
  }

  private int getResult(String operation, Future<Integer> completedTransfer) {
    try {
      return completedTransfer.get();
    } catch (ExecutionException failure) {
      DatabaseException error = LocalDisk.createIoError(operation, path, failure);
      if (error.getSqlState() == SqlState.DISK_FULL) {
        fullListener.run();
      }
      throw error;
    } catch (InterruptedException failure) {
      throw new IllegalStateException("a completed transfer blocked: path=" + path, failure);
    }
  }

  /** Runs each task inside {@code execute}. It has no threads, so it never shuts down. */
  private static final class CallingThreadExecutor extends AbstractExecutorService {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
      return List.of();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
