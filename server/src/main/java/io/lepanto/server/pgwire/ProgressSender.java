package io.lepanto.server.pgwire;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients whose requests are slow that this node is still running. A client can then repeat a
 * request elsewhere only if its gateway has failed, and not whenever it waits for a failover. The
 * messages for one request are limited, since another gateway may be able to serve it. Confined to
 * the event loop. See journal/failover-latency.md.
 */
final class ProgressSender {
  static final Duration INTERVAL = Duration.ofMillis(40);
  static final int MAX_MESSAGE_COUNT = 10;

  /** A connection that can send a progress message. */
  @FunctionalInterface
  interface Recipient {
    void sendProgress();
  }

  private record Wait(long dueNanos, int sentCount) {}

  /** One timer serves all waits, and fires no more often than this. */
  private static final long MIN_TIMER_NANOS = Duration.ofMillis(5).toNanos();

  private final EventExecutor loop;

  /** In the order of their due times. */
  private final SequencedMap<Recipient, Wait> waits = new LinkedHashMap<>();

  private @Nullable Future<?> timer;

  ProgressSender(EventExecutor loop) {
    this.loop = loop;
  }

  /** Starts the messages to {@code recipient}, unless it is waiting already. */
  void startWait(Recipient recipient) {
    waits.putIfAbsent(recipient, new Wait(loop.ticker().nanoTime() + INTERVAL.toNanos(), 0));
    scheduleTimer();
  }

  /** Returns whether {@code recipient} was waiting. */
  boolean endWait(Recipient recipient) {
    boolean wasWaiting = waits.remove(recipient) != null;
    if (timer != null && waits.isEmpty()) {
      timer.cancel(false); // It would wake an idle event loop for nothing.
      timer = null;
    }
    return wasWaiting;
  }

  private void scheduleTimer() {
    if (timer == null && !waits.isEmpty()) {
      long delayNanos = waits.firstEntry().getValue().dueNanos() - loop.ticker().nanoTime();
      timer =
          loop.schedule(
              this::sendDueMessages, Math.max(MIN_TIMER_NANOS, delayNanos), TimeUnit.NANOSECONDS);
    }
  }

  private void sendDueMessages() {
    timer = null;
    long nowNanos = loop.ticker().nanoTime();
    while (!waits.isEmpty() && nowNanos - waits.firstEntry().getValue().dueNanos() >= 0) {
      Map.Entry<Recipient, Wait> due = waits.pollFirstEntry();
      int sentCount = due.getValue().sentCount() + 1;
      if (sentCount < MAX_MESSAGE_COUNT) {
        waits.put(due.getKey(), new Wait(nowNanos + INTERVAL.toNanos(), sentCount));
      }
      due.getKey().sendProgress();
    }
    scheduleTimer();
  }
}
