package io.lepanto.server.pgwire;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Runs the events of all clients on the node's event loop, in order, and only a few between two
 * polls of its sockets. A commit needs several messages from other nodes, each of which would
 * otherwise wait behind every client that is ready (journal/overload.md).
 */
final class ClientEventQueue {
  static final int EVENTS_PER_TURN = 32;

  private final EventExecutor loop;

  /** Bounded by {@link SessionLink}, which stops reading from a client with too many bytes here. */
  private final Queue<Runnable> events = new ArrayDeque<>();

  private int turnEventCount;

  ClientEventQueue(EventExecutor loop) {
    this.loop = loop;
  }

  /** Runs {@code event}, which must not throw, at once if possible. Any thread may call it. */
  void submitEvent(Runnable event) {
    if (!loop.inEventLoop()) {
      loop.execute(() -> submitEvent(event));
    } else if (turnEventCount == EVENTS_PER_TURN) {
      events.add(event);
    } else {
      if (++turnEventCount == EVENTS_PER_TURN) {
        scheduleTurn();
      }
      event.run();
    }
  }

  /** Unlike a submitted task, a scheduled one cannot run again before the sockets are polled. */
  private void scheduleTurn() {
    loop.schedule(this::runTurn, 0, TimeUnit.NANOSECONDS);
  }

  private void runTurn() {
    for (int count = 0; count < EVENTS_PER_TURN && !events.isEmpty(); count++) {
      events.remove().run();
    }
    if (events.isEmpty()) {
      turnEventCount = 0;
    } else {
      scheduleTurn();
    }
  }
}
