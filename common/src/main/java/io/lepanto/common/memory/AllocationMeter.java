package io.lepanto.common.memory;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the current thread's allocations to the statement that it runs. Vectors, buffers and
 * functions report here before they allocate, and so need not know their statement. Each report may
 * block, or fail with 53200. On a thread without a statement it does nothing.
 */
public final class AllocationMeter {
  /** Smaller allocations are summed, and charged to the owner of the one that reaches this size. */
  private static final int SAMPLE_BYTES = 32 << 10;

  /** Temporary memory below this size is not worth a report. */
  private static final int MIN_TEMPORARY_BYTES = 64 << 10;

  /** A boxed number or a short string, with its references. */
  public static final int OBJECT_BYTES = 48;

  private static final ThreadLocal<@Nullable AllocationMeter> CURRENT = new ThreadLocal<>();

  private final HeapAccount account;
  private long unchargedBytes;
  private long temporaryBytes;
  private boolean isSuspended;

  private AllocationMeter(HeapAccount account) {
    this.account = account;
  }

  /** Runs {@code body}, and charges what it allocates on this thread to {@code account}. */
  public static <T> T callMetered(HeapAccount account, Supplier<T> body) {
    AllocationMeter previous = CURRENT.get();
    AllocationMeter meter = new AllocationMeter(account);
    CURRENT.set(meter);
    try {
      return body.get();
    } finally {
      releaseTemporaryBytes();
      CURRENT.set(previous);
    }
  }

  /** Like {@link #callMetered}, without a result. */
  public static void runMetered(HeapAccount account, Runnable body) {
    callMetered(account, convertToSupplier(body));
  }

  /** Returns {@code task} for another thread, to be charged to the caller's statement. */
  public static Runnable inheritAccount(Runnable task) {
    AllocationMeter meter = CURRENT.get();
    return meter == null ? task : () -> runMetered(meter.account, task);
  }

  /** Returns the account of the current thread's statement, or null if it has none. */
  public static @Nullable HeapAccount findAccount() {
    AllocationMeter meter = CURRENT.get();
    return meter == null ? null : meter.account;
  }

  /** Returns what the current thread's statement has reserved, or 0 if it has none. */
  public static long getStatementBytes() {
    AllocationMeter meter = CURRENT.get();
    return meter == null ? 0 : meter.account.getUsedBytes();
  }

  /** Runs {@code body}, whose memory the caller reserves and releases itself. */
  public static <T> T callUnmetered(Supplier<T> body) {
    AllocationMeter meter = findActiveMeter();
    if (meter == null) {
      return body.get();
    }
    meter.isSuspended = true;
    try {
      return body.get();
    } finally {
      meter.isSuspended = false;
    }
  }

  /** Like {@link #callUnmetered}, without a result. */
  public static void runUnmetered(Runnable body) {
    callUnmetered(convertToSupplier(body));
  }

  /** Reserves memory until {@code owner} is unreachable or the statement ends. */
  public static void reserveBytes(Object owner, long byteCount) {
    AllocationMeter meter = findActiveMeter();
    if (meter == null) {
      return;
    }
    meter.unchargedBytes += byteCount;
    if (meter.unchargedBytes >= SAMPLE_BYTES) {
      long sampleBytes = meter.unchargedBytes;
      meter.unchargedBytes = 0;
      meter.account.reserveForOwner(owner, sampleBytes);
    }
  }

  /** Reserves memory for replacing an array of {@code owner} with a larger copy. */
  public static void reserveGrowth(Object owner, long oldBytes, long newBytes) {
    reserveBytes(owner, newBytes - oldBytes);
    AllocationMeter meter = oldBytes < MIN_TEMPORARY_BYTES ? null : findActiveMeter();
    if (meter != null) {
      // Both arrays exist only during the copy, which does not yield.
      meter.account.reserveBytes(oldBytes);
      meter.account.addBytes(-oldBytes);
    }
  }

  /** Reserves memory for a part of the result, which may outlast the statement. */
  public static void reserveResultBytes(Object owner, long byteCount) {
    AllocationMeter meter = byteCount < SAMPLE_BYTES ? null : findActiveMeter();
    if (meter != null) {
      meter.account.getBudget().getSessionAccount().reserveForOwner(owner, byteCount);
    }
  }

  /**
   * Reserves memory that the caller drops before it returns. The thread keeps the largest such
   * amount until {@link #releaseTemporaryBytes}, so a function reserves it once for a whole batch.
   */
  public static void reserveTemporaryBytes(long byteCount) {
    AllocationMeter meter = byteCount < MIN_TEMPORARY_BYTES ? null : findActiveMeter();
    if (meter != null && byteCount > meter.temporaryBytes) {
      long addedBytes = Math.max(byteCount - meter.temporaryBytes, MIN_TEMPORARY_BYTES);
      meter.account.reserveBytes(addedBytes);
      meter.temporaryBytes += addedBytes;
    }
  }

  /** Declares that this thread has dropped its temporary memory. */
  public static void releaseTemporaryBytes() {
    AllocationMeter meter = CURRENT.get();
    if (meter != null && meter.temporaryBytes > 0) {
      meter.account.addBytes(-meter.temporaryBytes);
      meter.temporaryBytes = 0;
    }
  }

  /** Reserves temporary memory for a list of {@code elementCount} small objects. */
  public static void reserveTemporaryObjects(long elementCount) {
    reserveTemporaryBytes(elementCount * OBJECT_BYTES);
  }

  private static Supplier<Boolean> convertToSupplier(Runnable body) {
    return () -> {
      body.run();
      return true;
    };
  }

  private static @Nullable AllocationMeter findActiveMeter() {
    AllocationMeter meter = CURRENT.get();
    return meter == null || meter.isSuspended ? null : meter;
  }
}
