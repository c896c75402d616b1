package io.lepanto.workload.data;

import java.time.Instant;
import java.util.function.LongPredicate;

/**
 * The ids that terminals build: 41 bits of milliseconds since 2020, 18 bits of terminal id and a
 * 4-bit counter. They are all above the ids of the history.
 */
public final class PurchaseIds {
  public static final int MAX_TERMINAL_ID = (1 << 18) - 1;
  public static final long FIRST_LIVE_ID = 1L << 40;

  private static final long EPOCH_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final int COUNTER_BITS = 4;
  private static final int COUNTER_MASK = (1 << COUNTER_BITS) - 1;
  private static final int TIME_SHIFT = 22;

  private final int terminalId;
  private long lastTick;

  /** Creates the id sequence of one terminal, which is not thread-safe. */
  public PurchaseIds(int terminalId) {
    this.terminalId = terminalId;
  }

  /** Returns an id above all earlier ones, even if the clock has gone back. */
  public long allocateId(long epochMillis) {
    lastTick = Math.max(lastTick + 1, (epochMillis - EPOCH_MILLIS) << COUNTER_BITS);
    return ((lastTick >> COUNTER_BITS) << TIME_SHIFT)
        | ((long) terminalId << COUNTER_BITS)
        | (lastTick & COUNTER_MASK);
  }

  /**
   * Skips the ids that {@code filter} rejects. The counter carries into the time, so a filter that
   * passes one id in 256 advances that by 16 ms on average.
   */
  public long allocateId(long epochMillis, LongPredicate filter) {
    long id = allocateId(epochMillis);
    while (!filter.test(id)) {
      id = allocateId(epochMillis);
    }
    return id;
  }

  static int getTerminalId(long purchaseId) {
    return (int) (purchaseId >> COUNTER_BITS) & MAX_TERMINAL_ID;
  }

  static long getEpochMillis(long purchaseId) {
    return (purchaseId >> TIME_SHIFT) + EPOCH_MILLIS;
  }
}
