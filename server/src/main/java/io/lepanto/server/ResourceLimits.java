package io.lepanto.server;

import com.sun.management.OperatingSystemMXBean;
import io.lepanto.replication.ReplicationOptions;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Objects;

/**
 * The resources that one node may use.
 *
 * @param memoryMegabytes the heap, in MiB, that the node divides among its components; 0 means the
 *     JVM's maximum heap
 * @param diskMegabytesPerSecond the disk throttle, in 10^6 bytes per second; 0 means none
 * @param networkMegabytesPerSecond the throttle on traffic between nodes, in 10^6 bytes per second
 *     each way; 0 means none
 * @param maxConnections the number of client connections above which new ones fail with 53300
 * @param suspicionTimeoutMillis the least lateness of a peer that causes a failover; 0 means the
 *     default
 * @param scrubIntervalSeconds the time between two checks of all files; 0 means the default
 * @param scanCacheMegabytes the cache for scans outside the heap, in MiB; 0 means the default
 * @param exchangeCreditKilobytes the upper bound of the bytes that exchanges have in flight to the
 *     node, in KiB; 0 means the default
 * @param warmUpScope the code on whose compilation the node spends time before it joins
 */
public record ResourceLimits(
    int memoryMegabytes,
    int diskMegabytesPerSecond,
    int networkMegabytesPerSecond,
    int maxConnections,
    int suspicionTimeoutMillis,
    int scrubIntervalSeconds,
    int scanCacheMegabytes,
    int exchangeCreditKilobytes,
    WarmUpScope warmUpScope) {
  public static final int DEFAULT_MAX_CONNECTIONS = 50_000;
  public static final ResourceLimits DEFAULT = new ResourceLimits(0, 0, 0, DEFAULT_MAX_CONNECTIONS);

  private static final long BYTES_PER_MEGABYTE = 1_000_000;

  /** About 8 ms of a 1 Gbit/s link. See journal/exchange.md. */
  private static final int DEFAULT_EXCHANGE_CREDIT_KILOBYTES = 1024;

  public ResourceLimits {
    // The cluster.json of an earlier version has no scope.
    warmUpScope = Objects.requireNonNullElse(warmUpScope, WarmUpScope.ALL);
    int maximum = Integer.MAX_VALUE;
    ConfigurationException.checkRange("memory_mb", memoryMegabytes, 0, maximum);
    ConfigurationException.checkRange("disk_mb_per_second", diskMegabytesPerSecond, 0, maximum);
    ConfigurationException.checkRange(
        "network_mb_per_second", networkMegabytesPerSecond, 0, maximum);
    ConfigurationException.checkRange("max_connections", maxConnections, 1, maximum);
    ConfigurationException.checkRange("suspicion_timeout_ms", suspicionTimeoutMillis, 0, maximum);
    ConfigurationException.checkRange("scrub_interval_s", scrubIntervalSeconds, 0, maximum);
    ConfigurationException.checkRange("scan_cache_mb", scanCacheMegabytes, 0, maximum);
    if (exchangeCreditKilobytes != 0) {
      ConfigurationException.checkRange("exchange_credit_kb", exchangeCreditKilobytes, 16, 1 << 16);
    }
  }

  public ResourceLimits(
      int memoryMegabytes,
      int diskMegabytesPerSecond,
      int networkMegabytesPerSecond,
      int maxConnections) {
    this(
        memoryMegabytes,
        diskMegabytesPerSecond,
        networkMegabytesPerSecond,
        maxConnections,
        0,
        0,
        0,
        0,
        WarmUpScope.ALL);
  }

  public ResourceLimits withMemory(int megabytes) {
    return new ResourceLimits(
        megabytes,
        diskMegabytesPerSecond,
        networkMegabytesPerSecond,
        maxConnections,
        suspicionTimeoutMillis,
        scrubIntervalSeconds,
        scanCacheMegabytes,
        exchangeCreditKilobytes,
        warmUpScope);
  }

  public ResourceLimits withSuspicionTimeout(int millis) {
    return new ResourceLimits(
        memoryMegabytes,
        diskMegabytesPerSecond,
        networkMegabytesPerSecond,
        maxConnections,
        millis,
        scrubIntervalSeconds,
        scanCacheMegabytes,
        exchangeCreditKilobytes,
        warmUpScope);
  }

  ResourceLimits withScanCache(int megabytes) {
    return new ResourceLimits(
        memoryMegabytes,
        diskMegabytesPerSecond,
        networkMegabytesPerSecond,
        maxConnections,
        suspicionTimeoutMillis,
        scrubIntervalSeconds,
        megabytes,
        exchangeCreditKilobytes,
        warmUpScope);
  }

  ReplicationOptions getReplicationOptions() {
    ReplicationOptions defaults = ReplicationOptions.DEFAULTS;
    return defaults.withTimers(
        suspicionTimeoutMillis == 0
            ? defaults.suspicionTimeout()
            : Duration.ofMillis(suspicionTimeoutMillis),
        scrubIntervalSeconds == 0
            ? defaults.scrubInterval()
            : Duration.ofSeconds(scrubIntervalSeconds));
  }

  /** Returns the memory budget, which never exceeds the maximum heap of this JVM. */
  long getMemoryBytes() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return memoryMegabytes == 0 ? heapBytes : Math.min(heapBytes, (long) memoryMegabytes << 20);
  }

  /** By default it is half of what the heap leaves, and at most half of {@code memory_mb}. */
  long getScanCacheBytes() {
    if (scanCacheMegabytes > 0) {
      return (long) scanCacheMegabytes << 20;
    }
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
            machineBytes - Runtime.getRuntime().maxMemory(),
            0,
            memoryMegabytes == 0 ? machineBytes : getMemoryBytes())
        / 2;
  }

  long getExchangeCreditBytes() {
    return 1024L
        * (exchangeCreditKilobytes == 0
            ? DEFAULT_EXCHANGE_CREDIT_KILOBYTES
            : exchangeCreditKilobytes);
  }

  long getDiskBytesPerSecond() {
    return diskMegabytesPerSecond * BYTES_PER_MEGABYTE;
  }

  long getNetworkBytesPerSecond() {
    return networkMegabytesPerSecond * BYTES_PER_MEGABYTE;
  }
}
