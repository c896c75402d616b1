package io.lepanto.server.pgwire;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the events of all clients on the node's event loop, in order, and only a few between two
 * polls of its sockets. A commit needs several messages from other nodes, each of which would
 * otherwise wait behind every client that is ready.
 *
 * <p>In an overload, {@link #shouldRefuseArrival} keeps the queue short. A turn also begins with
 * the events that are late, whose new transactions are refused. It then admits as many events as
 * ever, however late, so that refusals cannot take the whole loop. See journal/overload.md.
 */
final class ClientEventQueue {
  static final int EVENTS_PER_TURN = 32;
  static final int LATE_EVENTS_PER_TURN = 4 * EVENTS_PER_TURN;
  private static final int OVERLOAD_QUEUE_LENGTH = 2 * EVENTS_PER_TURN;

  static final int CLOSES_PER_MILLISECOND = 4;

  /** Work for one session. It must not throw. */
  @FunctionalInterface
  interface Event {
    void runEvent(boolean isLate);
  }

  private record Entry(Event event, long arrivalNanos) {}

  private final EventExecutor loop;
  private final OverloadDetector detector;

  /** Includes the events that are on their way from other threads. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  /** Bounded by {@link SessionLink}, which stops reading from a client with too many bytes here. */
  private final Queue<Entry> entries = new ArrayDeque<>();

  private final List<Channel> unflushedChannels = new ArrayList<>();
  private final Queue<Channel> endedChannels = new ArrayDeque<>();
  private boolean isClosingScheduled;
  private int turnEventCount;

  ClientEventQueue(EventExecutor loop) {
    this.loop = loop;
    detector = new OverloadDetector(loop.ticker().nanoTime());
  }

  /** Runs {@code event} at once if possible. Any thread may call it. */
  void submitEvent(Event event) {
    pendingCount.incrementAndGet();
    if (loop.inEventLoop()) {
      acceptEvent(event);
    } else {
      loop.execute(() -> acceptEvent(event));
    }
  }

  /** Returns whether a new transaction should be refused unread. Any thread may call it. */
  boolean shouldRefuseArrival() {
    return pendingCount.get() >= OVERLOAD_QUEUE_LENGTH
        && detector.tryExtendOverload(loop.ticker().nanoTime());
  }

  /** Runs {@code event}, which must be short, ahead of the queue. Any thread may call it. */
  void submitUrgentEvent(Event event) {
    loop.execute(() -> event.runEvent(false));
  }

  /**
   * Closes the channel of an ended session. The system calls for thousands of clients that leave at
   * once would otherwise delay the others (journal/reconnect-storm.md).
   */
  void scheduleClose(Channel channel) {
    endedChannels.add(channel);
    if (!isClosingScheduled) {
      closeChannels();
    }
  }

  boolean isInEventLoop() {
    return loop.inEventLoop();
  }

  /**
   * Flushes {@code channel} after the loop's current work. Commits complete in groups, and the
   * writes of a group then wake a socket thread, or a client's thread, only once.
   */
  void scheduleFlush(Channel channel) {
    if (unflushedChannels.isEmpty()) {
      loop.execute(this::flushChannels);
    }
    unflushedChannels.add(channel);
  }

  private void acceptEvent(Event event) {
    if (turnEventCount == EVENTS_PER_TURN) {
      entries.add(new Entry(event, loop.ticker().nanoTime()));
      return;
    }
    if (++turnEventCount == EVENTS_PER_TURN) {
      scheduleTurn();
    }
    runEvent(event, false);
  }

  private void runEvent(Event event, boolean isLate) {
    pendingCount.decrementAndGet();
    event.runEvent(isLate);
  }

  private void closeChannels() {
    isClosingScheduled = !endedChannels.isEmpty();
    for (int count = 0; count < CLOSES_PER_MILLISECOND && !endedChannels.isEmpty(); count++) {
      endedChannels.remove().flush().close();
    }
    if (isClosingScheduled) {
      loop.schedule(this::closeChannels, 1, TimeUnit.MILLISECONDS);
    }
  }

  private void flushChannels() {
    // A flush can make a channel writable, whose session then adds it again.
    for (int index = 0; index < unflushedChannels.size(); index++) {
      unflushedChannels.get(index).flush();
    }
    unflushedChannels.clear();
  }

  /** Unlike a submitted task, a scheduled one cannot run again before the sockets are polled. */
  private void scheduleTurn() {
    loop.schedule(this::runTurn, 0, TimeUnit.NANOSECONDS);
  }

  private void runTurn() {
    long nanos = loop.ticker().nanoTime();
    for (int count = 0; count < LATE_EVENTS_PER_TURN && isOldestLate(nanos); count++) {
      runEvent(entries.remove().event(), true);
    }
    for (int count = 0; count < EVENTS_PER_TURN && !entries.isEmpty(); count++) {
      runEvent(entries.remove().event(), false);
    }
    if (entries.isEmpty()) {
      turnEventCount = 0;
      detector.recordEmptyQueue();
    } else {
      scheduleTurn();
    }
  }

  private boolean isOldestLate(long nanos) {
    Entry oldest = entries.peek();
    return oldest != null && detector.recordDelay(nanos - oldest.arrivalNanos(), nanos);
  }
}
