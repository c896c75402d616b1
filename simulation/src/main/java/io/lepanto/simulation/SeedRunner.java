package io.lepanto.simulation;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Runs a simulation for many seeds, in parallel. The system properties {@code lepanto.firstSeed}
 * and {@code lepanto.seedCount} override the range.
 */
public final class SeedRunner {
  private static final int BATCH_SIZE = 64;
  private static final int MAX_REPORTED_FRAMES = 6;

  private SeedRunner() {}

  /**
   * Describes the failures of the first batch of seeds that has any, lowest seed first, or returns
   * an empty list.
   */
  public static List<String> findFailures(long defaultSeedCount, LongConsumer simulation) {
    long firstSeed = Long.getLong("lepanto.firstSeed", 0);
    long endSeed = firstSeed + Long.getLong("lepanto.seedCount", defaultSeedCount);
    List<String> failures = List.of();
    for (long seed = firstSeed; seed < endSeed && failures.isEmpty(); seed += BATCH_SIZE) {
      failures =
          LongStream.range(seed, Math.min(endSeed, seed + BATCH_SIZE))
              .parallel()
              .mapToObj(batchSeed -> findFailure(batchSeed, simulation))
              .flatMap(Optional::stream)
              .toList();
    }
    return failures;
  }

  private static Optional<String> findFailure(long seed, LongConsumer simulation) {
    try {
      simulation.accept(seed);
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      Throwable cause = failure;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      List<StackTraceElement> frames =
          Arrays.stream((cause.getStackTrace().length > 0 ? cause : failure).getStackTrace())
              .filter(frame -> frame.getClassName().startsWith("io.lepanto."))
              .limit(MAX_REPORTED_FRAMES)
              .toList();
      return Optional.of("seed=%d: %s%n  at %s".formatted(seed, cause, frames));
    }
  }
}
