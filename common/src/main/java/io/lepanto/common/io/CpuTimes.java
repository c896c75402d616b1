package io.lepanto.common.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.StringTokenizer;

/**
 * How the machine's processors have spent their time since it started, as means over them.
 *
 * @param stolenNanos the time in which a virtual machine had work, but its host did not run it
 */
public record CpuTimes(long idleNanos, long stolenNanos) {
  public static final CpuTimes UNKNOWN = new CpuTimes(0, 0);

  private static final Path STATISTICS_FILE = Path.of("/proc/stat");
  private static final long NANOS_PER_TICK = Duration.ofMillis(10).toNanos();
  private static final int IDLE_FIELD = 3;
  private static final int IO_WAIT_FIELD = 4;
  private static final int STEAL_FIELD = 7;

  /** Returns the current times, or {@link #UNKNOWN} on another system than Linux. */
  public static CpuTimes readTimes() {
    String text;
    try {
      text = Files.readString(STATISTICS_FILE, ISO_8859_1);
    } catch (IOException _) {
      return UNKNOWN;
    }
    StringTokenizer fields = new StringTokenizer(text);
    fields.nextToken();
    long[] tickCounts = new long[STEAL_FIELD + 1];
    Arrays.setAll(tickCounts, _ -> Long.parseLong(fields.nextToken()));
    int processorCount = 0;
    for (int index = 0; (index = text.indexOf("\ncpu", index + 1)) >= 0; ) {
      processorCount++;
    }
    long nanosPerTick = NANOS_PER_TICK / Math.max(1, processorCount);
    return new CpuTimes(
        (tickCounts[IDLE_FIELD] + tickCounts[IO_WAIT_FIELD]) * nanosPerTick,
        tickCounts[STEAL_FIELD] * nanosPerTick);
  }
}
