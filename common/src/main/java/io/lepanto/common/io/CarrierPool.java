package io.lepanto.common.io;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;

/**
 * A fixed number of platform threads of one priority, which run virtual threads in the order in
 * which they became runnable. Submitting takes no lock, so the event loop never waits for a carrier
 * of low priority.
 */
final class CarrierPool implements Executor {
  private final BlockingQueue<Runnable> runQueue = new LinkedTransferQueue<>();

  CarrierPool(String threadName, int threadCount, ThreadPriority priority) {
    ThreadFactory factory =
        priority.wrapFactory(Thread.ofPlatform().name(threadName + "-", 0).daemon().factory());
    for (int index = 0; index < threadCount; index++) {
      factory.newThread(this::runCarrier).start();
    }
  }

  @Override
  public void execute(Runnable continuation) {
    runQueue.add(continuation);
  }

  boolean hasWaitingThreads() {
    return !runQueue.isEmpty();
  }

  private void runCarrier() {
    while (true) {
      try {
        runQueue.take().run();
      } catch (InterruptedException _) {
        // Interrupting a mounted virtual thread also interrupts its carrier.
      }
    }
  }
}
