package io.lepanto.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time: runs tasks in order of due time, and in submission order within one time. */
final class Scheduler {
  private record Event(long dueNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long nextSequence;

  long getNanos() {
    return nowNanos;
  }

  void scheduleTask(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  /** Runs the next task if it is due by {@code deadlineNanos}, or else advances to the deadline. */
  boolean runNextTask(long deadlineNanos) {
    Event event = events.peek();
    if (event == null || event.dueNanos() > deadlineNanos) {
      nowNanos = deadlineNanos;
      return false;
    }
    events.remove();
    nowNanos = event.dueNanos();
    event.task().run();
    return true;
  }

  long getScheduledTaskCount() {
    return nextSequence;
  }
}
