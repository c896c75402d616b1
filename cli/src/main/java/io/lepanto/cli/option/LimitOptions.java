package io.lepanto.cli.option;

import io.lepanto.server.ResourceLimits;
import io.lepanto.server.WarmUpScope;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that limit each node of a local cluster. */
public final class LimitOptions {
  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = MemorySizeConverter.class,
      description = "Heap of each node, such as 512m or 4g. Default: a share of the machine.")
  public @Nullable Integer memoryMegabytes;

  @Option(
      names = "--disk-mb-per-second",
      paramLabel = "RATE",
      description = "Disk throttle of each node; 0 means none.")
  @Nullable Integer diskMegabytesPerSecond;

  @Option(
      names = "--network-mb-per-second",
      paramLabel = "RATE",
      description = "Throttle on each node's traffic with other nodes; 0 means none.")
  @Nullable Integer networkMegabytesPerSecond;

  @Option(
      names = "--node-warm-up",
      paramLabel = "SCOPE",
      description =
          "What each node compiles in advance: none, transactions, all (default) or background.")
  @Nullable WarmUpScope warmUpScope;

  /** Returns {@code limits} with the values of the options that were given. */
  public ResourceLimits overrideLimits(ResourceLimits limits) {
    return new ResourceLimits(
        Objects.requireNonNullElse(memoryMegabytes, limits.memoryMegabytes()),
        Objects.requireNonNullElse(diskMegabytesPerSecond, limits.diskMegabytesPerSecond()),
        Objects.requireNonNullElse(networkMegabytesPerSecond, limits.networkMegabytesPerSecond()),
        limits.maxConnections(),
        limits.suspicionTimeoutMillis(),
        limits.scrubIntervalSeconds(),
        limits.scanCacheMegabytes(),
        limits.exchangeCreditKilobytes(),
        Objects.requireNonNullElse(warmUpScope, limits.warmUpScope()));
  }

  /** Converts a size to MiB. A number without a unit is in MiB. */
  static final class MemorySizeConverter implements ITypeConverter<Integer> {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6}) ?(?:([mg])(?:i?b)?)?");
    private static final int MIN_MEGABYTES = 64;

    @Override
    public Integer convert(String text) {
      Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
      if (matcher.matches()) {
        int unitMegabytes = "g".equals(matcher.group(2)) ? 1024 : 1;
        int megabytes = Integer.parseInt(matcher.group(1)) * unitMegabytes;
        if (megabytes >= MIN_MEGABYTES) {
          return megabytes;
        }
      }
      throw new TypeConversionException(
          "'%s' is not a size of at least %dm, such as 512m or 4g".formatted(text, MIN_MEGABYTES));
    }
  }
}
