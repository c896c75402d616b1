package io.lepanto.common.io;

/** A clock that moves only when a test sets it. */
final class ManualClock implements Clock {
  long nanos;

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public long getEpochMicros() {
    return nanos / 1_000;
  }
}
