package io.lepanto.common.io;

/** The order in which a throttled {@link Disk} serves transfers. */
public enum IoPriority {
  /** Log writes and other durable protocol state. Never waits behind another class. */
  LOG,
  /** Point reads on which a transaction waits. Like {@link #LOG}, it bypasses queued bulk work. */
  FOREGROUND,
  /** Scans and spills. */
  QUERY,
  /** Flushes, compaction, scrubbing and rebuilds. */
  BACKGROUND;

  /** Returns whether transfers of this class bypass queued bulk work. */
  public boolean isUrgent() {
    return this == LOG || this == FOREGROUND;
  }
}
