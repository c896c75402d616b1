package io.lepanto.replication;

import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.replication.register.AcceptorStore;
import io.lepanto.storage.wal.LogEntry;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every file that a recovery of this node would need, one replica after another, so that
 * damage is found while the other copy can still repair it. Runs on the event loop.
 *
 * <p>A log discards its damaged entries. A replica with state then takes a checkpoint that replaces
 * them, and one without copies the state. A damaged state is rebuilt. The small files are rewritten
 * from memory.
 */
final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  /** The first pass comes early, or a node that restarts often would never be checked. */
  private static final Duration MAX_FIRST_DELAY = Duration.ofMinutes(5);

  private static final int RATE_DIVISOR = 4;

  /** The node's two states then take half of the interval. */
  private static final int STATE_DURATION_DIVISOR = 4;

  private final NodeEnvironment environment;
  private final Duration interval;
  private final AcceptorStore acceptors;
  private final List<ReplicaStore> stores;
  private final RateLimiter rateLimiter;

  Scrubber(
      NodeEnvironment environment,
      ReplicationOptions options,
      AcceptorStore acceptors,
      List<ReplicaStore> stores) {
    this.environment = environment;
    this.acceptors = acceptors;
    this.stores = stores;
    interval = options.scrubInterval();
    rateLimiter =
        new RateLimiter(environment.clock(), options.rebuildBytesPerSecond() / RATE_DIVISOR);
  }

  void start() {
    environment
        .eventLoop()
        .schedule(Collections.min(List.of(interval, MAX_FIRST_DELAY)), () -> scrubStore(0));
  }

  private void scrubStore(int slot) {
    if (slot == stores.size()) {
      acceptors.rewriteSlots(this::finishPass);
      return;
    }
    ReplicaStore store = stores.get(slot);
    Runnable scrubState = () -> scrubState(store, () -> scrubStore(slot + 1));
    Runnable scrubLog =
        () -> scrubLog(store.getLog(), 0, store.getLog().getDurableIndex(), scrubState);
    BlockingTasks.createForBackground(environment)
        .submitAction(
            store.getDirectories()::repairGeneration,
            scrubLog,
            failure -> {
              LOGGER.warn("Could not check a generation file: {}", failure.getMessage());
              scrubLog.run();
            });
  }

  private void finishPass() {
    LOGGER.info("Scrub finished: nextInSeconds={}", interval.toSeconds());
    environment.eventLoop().schedule(interval, () -> scrubStore(0));
  }

  /** Reads the entries after {@code checkedIndex} that the log still has. */
  private void scrubLog(WriteAheadLog log, long checkedIndex, long lastIndex, Runnable next) {
    long firstIndex = Math.max(checkedIndex, log.getBaseIndex()) + 1;
    if (firstIndex > Math.min(lastIndex, log.getDurableIndex())) {
      next.run();
      return;
    }
    log.readEntries(
        firstIndex,
        ReplicaProtocol.BATCH_BYTES,
        entries -> {
          long byteCount = 0;
          for (LogEntry entry : entries) {
            byteCount += entry.payload().length;
          }
          environment
              .eventLoop()
              .schedule(
                  Duration.ofNanos(rateLimiter.reserveBytes(byteCount, false)),
                  () -> scrubLog(log, firstIndex - 1 + entries.size(), lastIndex, next));
        });
  }

  private void scrubState(ReplicaStore store, Runnable next) {
    if (store.hasState()) {
      store
          .getDriver()
          .getStateMachine()
          .verifyFiles(interval.dividedBy(STATE_DURATION_DIVISOR))
          .whenComplete((_, _) -> environment.eventLoop().execute(next));
    } else {
      next.run();
    }
  }
}
