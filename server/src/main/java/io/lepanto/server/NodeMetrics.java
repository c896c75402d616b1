package io.lepanto.server;

import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.execution.dataflow.QueryCoordinator;
import io.lepanto.execution.session.SessionManager;
import io.lepanto.execution.session.SessionMetrics;
import io.lepanto.replication.ReplicaStatus;
import io.lepanto.replication.ReplicationService;
import io.lepanto.rpc.netty.NettyNetwork;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;

/** Declares what {@code /metrics} exports. Values are read only when it is requested. */
final class NodeMetrics {
  private static final String PREFIX = "lepanto_";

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
      ReplicationService replication) {
    NodeMetrics metrics = new NodeMetrics(replication);
    for (SessionMetrics.Event event : SessionMetrics.Event.values()) {
      metrics.addCounter(
          event.name().toLowerCase(Locale.ROOT),
          event.getDescription(),
          () -> sessionManager.getMetrics().getCount(event));
    }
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
    return metrics.registry;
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

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }
}
