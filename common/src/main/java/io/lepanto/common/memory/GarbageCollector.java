package io.lepanto.common.memory;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Observes and starts the JVM's collections. A node's options make those concurrent. */
final class GarbageCollector {
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  private static final Optional<MemoryPoolMXBean> OLD_GENERATION =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("G1 Old Gen"))
          .findFirst();

  /** A virtual thread that waited for a collection would block its carrier. */
  private static final Executor REQUESTER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("gc-request").daemon().factory());

  private static @Nullable CompletableFuture<Void> queuedCollection;

  private GarbageCollector() {}

  /** Returns a number that changes whenever weak references may have been cleared. */
  static long countPauses() {
    long pauseCount = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      pauseCount += collector.getCollectionCount();
    }
    return pauseCount;
  }

  /** Returns the bytes in old and humongous regions, or 0 if the collector is not G1. */
  static long measureOldBytes() {
    return OLD_GENERATION.map(pool -> pool.getUsage().getUsed()).orElse(0L);
  }

  /** Returns the end of a collection of the whole heap that starts after this call. */
  static synchronized CompletableFuture<Void> requestCollection() {
    if (queuedCollection == null) {
      queuedCollection = CompletableFuture.runAsync(GarbageCollector::runCollection, REQUESTER);
    }
    return queuedCollection;
  }

  private static void runCollection() {
    synchronized (GarbageCollector.class) {
      queuedCollection = null;
    }
    System.gc();
  }
}
