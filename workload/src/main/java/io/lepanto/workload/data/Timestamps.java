package io.lepanto.workload.data;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Times as microseconds since the Unix epoch. The tables store them in UTC. */
public final class Timestamps {
  private static final long START_NANOS = System.nanoTime();

  @SuppressWarnings("TimeInStaticInitializer") // It anchors START_NANOS to the time of day.
  private static final long START_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

  private Timestamps() {}

  /** Returns the time of day, which within one process never goes back. */
  public static long getCurrentMicros() {
    return START_MICROS + (System.nanoTime() - START_NANOS) / 1000;
  }

  public static LocalDateTime convertToDateTime(long epochMicros) {
    return LocalDateTime.ofInstant(
        Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS), ZoneOffset.UTC);
  }
}
