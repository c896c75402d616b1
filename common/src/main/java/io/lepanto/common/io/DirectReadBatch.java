package io.lepanto.common.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ReadBatch} of a {@link LocalDisk}. A reader thread passes all its ranges to Linux in
 * one {@code io_submit(2)} with {@code O_DIRECT}. In a virtual machine that takes a twentieth of
 * the CPU time of filling the page cache. See journal/direct-reads.md.
 */
final class DirectReadBatch implements ReadBatch {
  /** Also bounds how long a log write waits behind one reader in the device's queue. */
  static final int BUFFER_BYTES = 1 << 20;

  private static final int ALIGNMENT_BYTES = 4096;
  private static final int MAX_RANGE_COUNT = Long.SIZE;
  private static final int READER_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  /** Read-ahead leaves these buffers to the reads for which a thread is waiting. */
  private static final int RESERVED_BUFFER_COUNT = 2 + 2 * READER_COUNT;

  private static final Semaphore BUFFER_PERMITS = new Semaphore(44 + RESERVED_BUFFER_COUNT);
  private static final Deque<MemorySegment> FREE_BUFFERS = createBuffers();
  private static final Executor READERS =
      new ThreadPool("reader", READER_COUNT, ThreadPriority.SHORT_WORK);
  private static final ThreadLocal<Context> CONTEXTS = ThreadLocal.withInitial(Context::new);

  /** The file's bytes from {@code alignedPosition} go to the buffer at {@code bufferOffset}. */
  private record Range(
      int descriptor, long alignedPosition, int bufferOffset, int skippedBytes, int length) {
    int getAlignedLength() {
      return Math.ceilDiv(skippedBytes + length, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
    }
  }

  private final RateLimiter rateLimiter;
  private final MemorySegment buffer = FREE_BUFFERS.pop();
  private final List<Range> ranges = new ArrayList<>();
  private int usedBytes;

  /** Set by the reader as it begins, or by {@link #close} to prevent that. */
  private final AtomicBoolean isClaimed = new AtomicBoolean();

  /** Has one bit for each range that was read whole. */
  private final CompletableFuture<Long> successMask = new CompletableFuture<>();

  private DirectReadBatch(RateLimiter rateLimiter) {
    this.rateLimiter = rateLimiter;
  }

  /** Initializes this class, so that its threads do not inherit the low priority of a query. */
  static void startReaders() {}

  /** See {@link Disk#tryCreateBatch}. */
  static @Nullable ReadBatch tryCreateBatch(RateLimiter rateLimiter, int readAheadDepth) {
    boolean isAllowed =
        readAheadDepth == 0
            || BUFFER_PERMITS.availablePermits() >= RESERVED_BUFFER_COUNT + readAheadDepth;
    return isAllowed && BUFFER_PERMITS.tryAcquire() ? new DirectReadBatch(rateLimiter) : null;
  }

  @Override
  public boolean hasRoom(int rangeCount, long totalBytes) {
    return ranges.size() + rangeCount <= MAX_RANGE_COUNT
        && usedBytes + totalBytes + 2L * ALIGNMENT_BYTES * rangeCount <= BUFFER_BYTES;
  }

  @Override
  public int addRange(DiskFile file, long position, int length) {
    int skippedBytes = (int) (position % ALIGNMENT_BYTES);
    if (ranges.size() == MAX_RANGE_COUNT || length > BUFFER_BYTES - usedBytes - skippedBytes) {
      return NOT_ADDED;
    }
    int descriptor = ((LocalFile) file).getDirectDescriptor();
    ranges.add(new Range(descriptor, position - skippedBytes, usedBytes, skippedBytes, length));
    usedBytes += ranges.getLast().getAlignedLength();
    return ranges.size() - 1;
  }

  @Override
  public void submitRanges() {
    READERS.execute(
        () -> {
          if (!isClaimed.getAndSet(true)) {
            successMask.completeAsync(this::readRanges, Runnable::run);
          }
        });
  }

  @Override
  public boolean tryCopyRange(int rangeIndex, byte[] output) {
    if (!successMask.isDone()) {
      StatementThreads.runWait(Activity.WAITING_FOR_DISK, successMask::join);
    }
    if ((successMask.join() >>> rangeIndex & 1) == 0) {
      return false;
    }
    Range range = ranges.get(rangeIndex);
    int start = range.bufferOffset() + range.skippedBytes();
    MemorySegment.copy(buffer, JAVA_BYTE, start, output, 0, range.length());
    return true;
  }

  @Override
  public void close() {
    if (isClaimed.getAndSet(true)) {
      successMask.join();
    }
    FREE_BUFFERS.push(buffer);
    BUFFER_PERMITS.release();
  }

  private long readRanges() {
    LocalFile.awaitThrottle(rateLimiter, usedBytes, IoPriority.QUERY);
    return CONTEXTS.get().readRanges(ranges, buffer);
  }

  private static Deque<MemorySegment> createBuffers() {
    long totalBytes = (long) BUFFER_PERMITS.availablePermits() * BUFFER_BYTES;
    MemorySegment memory = NativeMemory.allocateMemory(totalBytes);
    Deque<MemorySegment> buffers = new ConcurrentLinkedDeque<>();
    for (long offset = 0; offset < totalBytes; offset += BUFFER_BYTES) {
      buffers.add(memory.asSlice(offset, BUFFER_BYTES));
    }
    return buffers;
  }

  /** A reader thread's {@code aio_context_t}, with the structures of linux/aio_abi.h. */
  private static final class Context {
    private static final long REQUEST_BYTES = 64;
    private static final int REQUEST_DESCRIPTOR_OFFSET = 20;
    private static final int REQUEST_ADDRESS_OFFSET = 24;
    private static final int REQUEST_LENGTH_OFFSET = 32;
    private static final int REQUEST_POSITION_OFFSET = 40;
    private static final long EVENT_BYTES = 32;
    private static final int EVENT_RESULT_OFFSET = 16;

    private final MemorySegment requests = allocateArray(REQUEST_BYTES);
    private final MemorySegment requestPointers = allocateArray(Long.BYTES);
    private final MemorySegment events = allocateArray(EVENT_BYTES);

    /** Zero if the kernel refused a context, which makes every submission fail. */
    private final long contextId;

    Context() {
      SystemCall.IO_SETUP.invoke(MAX_RANGE_COUNT, events.address(), 0);
      contextId = events.get(JAVA_LONG, 0);
      for (int index = 0; index < MAX_RANGE_COUNT; index++) {
        // The first field returns in the request's event.
        requests.set(JAVA_LONG, index * REQUEST_BYTES, index);
        requestPointers.setAtIndex(JAVA_LONG, index, requests.address() + index * REQUEST_BYTES);
      }
    }

    long readRanges(List<Range> ranges, MemorySegment buffer) {
      for (int index = 0; index < ranges.size(); index++) {
        Range range = ranges.get(index);
        MemorySegment request = requests.asSlice(index * REQUEST_BYTES);
        request.set(JAVA_INT, REQUEST_DESCRIPTOR_OFFSET, range.descriptor());
        request.set(JAVA_LONG, REQUEST_ADDRESS_OFFSET, buffer.address() + range.bufferOffset());
        request.set(JAVA_LONG, REQUEST_LENGTH_OFFSET, range.getAlignedLength());
        request.set(JAVA_LONG, REQUEST_POSITION_OFFSET, range.alignedPosition());
      }
      long mask = 0;
      long pendingCount =
          SystemCall.IO_SUBMIT.invoke(contextId, ranges.size(), requestPointers.address());
      while (pendingCount > 0) {
        // It fails only if a signal interrupts it.
        long eventCount =
            SystemCall.IO_GETEVENTS.invoke(
                contextId, pendingCount, pendingCount, events.address(), 0, 0);
        for (int event = 0; event < eventCount; event++, pendingCount--) {
          int index = (int) events.get(JAVA_LONG, event * EVENT_BYTES);
          long byteCount = events.get(JAVA_LONG, event * EVENT_BYTES + EVENT_RESULT_OFFSET);
          Range range = ranges.get(index);
          mask |= byteCount >= (long) range.skippedBytes() + range.length() ? 1L << index : 0;
        }
      }
      return mask;
    }

    private static MemorySegment allocateArray(long elementBytes) {
      return Arena.global().allocate(MAX_RANGE_COUNT * elementBytes, Long.BYTES);
    }
  }
}
