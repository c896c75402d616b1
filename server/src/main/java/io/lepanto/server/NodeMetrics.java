package io.lepanto.server;

import io.lepanto.catalog.monitor.LatencyHistogram;
import io.lepanto.common.io.AdmissionController;
import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.dataflow.scheduler.QueryCoordinator;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.replication.ReplicaStatus;
import io.lepanto.replication.ReplicationService;
import io.lepanto.rpc.netty.NettyNetwork;
import io.lepanto.session.SessionManager;
import io.lepanto.session.SessionMetrics;
import io.lepanto.storage.StoreMetrics;
import io.lepanto.transaction.TransactionService;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Declares what {@code /metrics} exports. Values are read only when it is requested. */
final class NodeMetrics {
  private static final String PREFIX = "lepanto_";
  private static final long STORE_TIMEOUT_SECONDS = 1;

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final ReplicationService replication;

  private NodeMetrics(ReplicationService replication) {
    this.replication = replication;
  }

  static PrometheusRegistry createRegistry(
      SessionManager sessionManager,
      QueryCoordinator coordinator,
      LocalDisk disk,
      NettyNetwork network,
      ReplicationService replication,
      TransactionService transactions,
      AdmissionController admission) {
    NodeMetrics metrics = new NodeMetrics(replication);
    for (SessionMetrics.Event event : SessionMetrics.Event.values()) {
      metrics.addCounter(
          event.name().toLowerCase(Locale.ROOT),
          event.getDescription(),
          () -> sessionManager.getMetrics().getCount(event));
    }
    metrics.addCounter(
        "audit_records_lost",
        "Audit records that were not written",
        sessionManager.getAudit()::getLostCount);
    metrics.addGauge("sessions", "Open sessions", sessionManager::getSessionCount);
    metrics.addGauge(
        "serving", "1 if the node accepts sessions", () -> sessionManager.isServing() ? 1 : 0);
    metrics.addGauge(
        "heap_used_bytes",
        "Heap in use, garbage included",
        () -> ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    metrics.addCounter(
        "spilled_bytes",
        "Bytes that ended queries wrote to temporary files",
        coordinator::getSpilledBytes);
    metrics.addBudgetMetrics(coordinator.getHeapBudget());
    metrics.addLimiterCounters("disk", "read from and written to the disk", disk.getRateLimiter());
    metrics.addLimiterCounters("network_sent", "sent to other nodes", network.getSendLimiter());
    metrics.addLimiterCounters(
        "network_received", "received from other nodes", network.getReceiveLimiter());
    metrics.addCounter("cpu_seconds", "CPU time of the process", NodeMetrics::getCpuSeconds);
    metrics.addReplicaGauge(
        "in_sync", "1 if both home copies are current", status -> status.isInSync() ? 1 : 0);
    metrics.addReplicaGauge("epoch", "Epoch of the configuration", ReplicaStatus::epoch);
    metrics.addReplicaGauge("last_index", "Last log entry", ReplicaStatus::lastIndex);
    metrics.addReplicaGauge("applied_index", "Last applied entry", ReplicaStatus::appliedIndex);
    metrics.addReplicaGauge(
        "log_bytes", "Size of the log's finished files", ReplicaStatus::logBytes);
    metrics.addStoreGauge(transactions, "segments", "Column segments", StoreMetrics::segmentCount);
    metrics.addStoreGauge(
        transactions, "file_bytes", "Size of the data files", StoreMetrics::fileBytes);
    metrics.addStoreGauge(
        transactions,
        "unflushed_bytes",
        "Heap bytes that await a checkpoint",
        StoreMetrics::unflushedBytes);
    metrics.addGauge(
        "heap_retained_bytes",
        "Heap in use outside the allocation area",
        NodeMetrics::getRetainedHeapBytes);
    metrics.addGauge(
        "query_cpu_share",
        "Share of time that admission control leaves to queries",
        admission::getCpuShare);
    metrics.addGauge(
        "disk_free_bytes", "Free space of the data directory", disk::getAvailableBytes);
    metrics.addReplicaGauge("copied_bytes", "Progress of a rebuild", ReplicaStatus::copiedBytes);
    metrics.addReplicaGauge(
        "total_bytes", "Size of the running rebuild, or 0", ReplicaStatus::totalBytes);
    metrics.addPlacementGauges(replication.getPlacementMap());
    metrics.registry.register(
        () -> describeCommits(sessionManager.getMetrics().getCommitLatencies()));
    return metrics.registry;
  }

  private void addBudgetMetrics(HeapBudget budget) {
    addGauge("statement_memory_bytes", "Heap that statements have reserved", budget::getUsedBytes);
    addGauge("statement_memory_limit_bytes", "Heap that statements may use", budget::getLimitBytes);
    addCounter(
        "memory_shortages",
        "Times that statements had to wait for memory",
        budget::getShortageCount);
  }

  private void addPlacementGauges(PlacementMap map) {
    addGauge(
        "nodes_down",
        "Nodes from which this one has no heartbeat",
        () -> map.getPlacement().getNodeCount() - map.getPlacement().liveNodeIds().size());
    addGauge(
        "fragments_unavailable",
        "Fragments without a copy on a live node",
        () -> {
          Placement placement = map.getPlacement();
          return (double)
              IntStream.range(0, placement.getNodeCount())
                  .filter(fragmentId -> placement.getReaderNodeIds(fragmentId).isEmpty())
                  .count();
        });
  }

  /** Exports one bucket for each power of two of microseconds. */
  private static HistogramSnapshot describeCommits(LatencyHistogram latencies) {
    long[] counts = latencies.copyCounts();
    int width = LatencyHistogram.BUCKETS_PER_DOUBLING;
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    for (int end = width; end <= counts.length; end += width) {
      buckets.bucket(
          end == counts.length
              ? Double.POSITIVE_INFINITY
              : LatencyHistogram.getUpperBoundMillis(end - 1) / 1000,
          Arrays.stream(counts, end - width, end).sum());
    }
    return HistogramSnapshot.builder()
        .name(PREFIX + "commit_seconds")
        .help("Time of this node's committed write transactions, from their last batch of requests")
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(buckets.build())
                .sum((double) latencies.getTotalNanos() / 1e9)
                .build())
        .build();
  }

  private void addLimiterCounters(String name, String description, RateLimiter limiter) {
    addCounter(name + "_bytes", "Bytes " + description, limiter::getReservedBytes);
    addCounter(
        name + "_throttled_seconds",
        "Sum of the delays that the throttle imposed on bytes " + description,
        () -> limiter.getDelayNanos() / 1e9);
  }

  private void addCounter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(PREFIX + name + "_total")
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  private void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  private void addReplicaGauge(String name, String help, ToDoubleFunction<ReplicaStatus> value) {
    GaugeWithCallback.builder()
        .name(PREFIX + "replica_" + name)
        .help(help)
        .labelNames("fragment")
        .callback(
            callback -> {
              for (ReplicaStatus status : replication.getReplicaStatuses()) {
                callback.call(value.applyAsDouble(status), Integer.toString(status.fragmentId()));
              }
            })
        .register(registry);
  }

  private void addStoreGauge(
      TransactionService transactions,
      String name,
      String help,
      ToDoubleFunction<StoreMetrics> value) {
    GaugeWithCallback.builder()
        .name(PREFIX + "store_" + name)
        .help(help)
        .labelNames("fragment")
        .callback(
            callback ->
                transactions
                    .getInspector()
                    .getStoreMetrics()
                    .completeOnTimeout(Map.of(), STORE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join()
                    .forEach(
                        (fragmentId, store) ->
                            callback.call(value.applyAsDouble(store), fragmentId.toString())))
        .register(registry);
  }

  private static double getRetainedHeapBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .sum();
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }
}
