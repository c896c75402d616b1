package io.lepanto.common.codec;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One number for all formats that nodes send and store. A build reads a range of versions, and
 * writes the active one, which rises only when an operator finalizes an upgrade (docs/upgrades.md).
 * The active version belongs to the process, because every codec depends on it. Thread-safe.
 */
public final class ClusterVersion {
  private static final int OLDEST = 1;
  private static final int NEWEST = 1;

  /** A process without a data directory, such as a simulation, has no older peer. */
  private static volatile int activeVersion = NEWEST;

  private static IntConsumer versionStore = _ -> {};

  private ClusterVersion() {}

  /** Returns the oldest version that this build can write. It may read older files too. */
  public static int getOldest() {
    return OLDEST;
  }

  public static int getNewest() {
    return NEWEST;
  }

  public static int getActive() {
    return activeVersion;
  }

  /** Sets the version of a starting node. {@code store} makes each later one durable. */
  public static synchronized void initializeVersion(int version, IntConsumer store) {
    activeVersion = version;
    versionStore = store;
  }

  /**
   * Raises the active version to one that every node supports. If that changes it, which happens
   * once in an upgrade, it waits for a disk sync.
   */
  public static synchronized void activateVersion(int version) {
    if (version > activeVersion) {
      versionStore.accept(version);
      activeVersion = version;
      LoggerFactory.getLogger(ClusterVersion.class).info("Cluster version {} is active", version);
    }
  }

  /** Whoever wrote a value with {@code since} had that version active, and may expect it back. */
  static void observeValue(@Nullable Since since) {
    if (since != null && since.value() > activeVersion) {
      activateVersion(since.value());
    }
  }

  static void checkActive(@Nullable Since since, String name) {
    if (since != null && since.value() > getActive()) {
      throw new DatabaseException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "%s needs a newer cluster version: requiredVersion=%d, activeVersion=%d"
                  .formatted(name, since.value(), getActive()))
          .withField(ErrorField.HINT, "Upgrade every node, and run lepanto cluster finalize.");
    }
  }
}
