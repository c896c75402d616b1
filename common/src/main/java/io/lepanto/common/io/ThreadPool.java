package io.lepanto.common.io;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;

/**
 * A fixed number of platform threads of one priority, which run tasks in order. Submitting takes no
 * lock, so the event loop never waits for a thread of low priority. A task must not throw.
 */
final class ThreadPool implements Executor {
  private final BlockingQueue<Runnable> runQueue = new LinkedTransferQueue<>();

  ThreadPool(String threadName, int threadCount, ThreadPriority priority) {
    ThreadFactory factory =
        priority.wrapFactory(Thread.ofPlatform().name(threadName + "-", 0).daemon().factory());
    for (int index = 0; index < threadCount; index++) {
      factory.newThread(this::runTasks).start();
    }
  }

  @Override
  public void execute(Runnable task) {
    runQueue.add(task);
  }

  boolean hasWaitingTasks() {
    return !runQueue.isEmpty();
  }

  private void runTasks() {
    while (true) {
      try {
        runQueue.take().run();
      } catch (InterruptedException _) {
        // Interrupting a mounted virtual thread also interrupts its carrier.
      }
    }
  }
}
