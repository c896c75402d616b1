package io.lepanto.common.io;

/** A node's sources of time. Safety never depends on either of them. Thread-safe. */
public interface Clock {
  /** Returns monotonic nanoseconds from an arbitrary origin, for measuring intervals. */
  long getNanos();

  /** Returns wall-clock microseconds since 1970. The value may jump in either direction. */
  long getEpochMicros();
}
