package io.lepanto.replication.membership;

/** The healthy contact that a peer needs to regain a role. Repeated suspicions lengthen it. */
final class ReturnDelay {
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_FACTOR = 32;

  private final long minimumNanos;
  private final long memoryNanos;
  private int recentSuspicionFactor;

  /** A peer that has held the role for {@code memoryNanos} starts again at the minimum. */
  ReturnDelay(long minimumNanos, long memoryNanos) {
    this.minimumNanos = minimumNanos;
    this.memoryNanos = memoryNanos;
  }

  long getNanos() {
    return minimumNanos * Math.max(1, recentSuspicionFactor);
  }

  /** Records the suspicion of a peer that had been healthy for {@code healthyNanos}. */
  void recordSuspicion(long healthyNanos) {
    boolean isRepeated = healthyNanos < memoryNanos + getNanos();
    recentSuspicionFactor =
        isRepeated ? Math.clamp((long) GROWTH_FACTOR * recentSuspicionFactor, 1, MAX_FACTOR) : 1;
  }
}
