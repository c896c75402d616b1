package io.lepanto.common.io;

import java.time.Instant;

/** The operating system's clocks. */
public enum SystemClock implements Clock {
  INSTANCE;

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }
}
