package io.lepanto.common.codec;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One number for all formats that nodes send and store. A build reads a range of versions, and
 * writes the active one, which rises only when an operator finalizes an upgrade (docs/upgrades.md).
 * The active version belongs to the process, because every codec depends on it. Thread-safe.
 */
public final class ClusterVersion {
  private static final int OLDEST = 1;
  private static final int NEWEST = 1;
  private static final AtomicInteger ACTIVE = new AtomicInteger(OLDEST);

  private ClusterVersion() {}

  /** Returns the oldest version that this build can write. It may read older files too. */
  public static int getOldest() {
    return OLDEST;
  }

  public static int getNewest() {
    return NEWEST;
  }

  public static int getActive() {
    return ACTIVE.get();
  }

  /** Raises the active version. Every node must support {@code version}. */
  public static void activateVersion(int version) {
    ACTIVE.accumulateAndGet(version, Math::max);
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
