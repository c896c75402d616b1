package io.lepanto.catalog.system;

import io.lepanto.catalog.monitor.ClusterReport;
import io.lepanto.catalog.monitor.CursorStatus;
import io.lepanto.catalog.monitor.NodeSample;
import io.lepanto.catalog.monitor.QueryStatus;
import io.lepanto.catalog.monitor.QueryStatus.TaskStatus;
import io.lepanto.catalog.monitor.SessionStatus;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.DateTimes;
import io.lepanto.replication.FragmentPlacement;
import io.lepanto.replication.ReplicaStatus;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.security.Principal;
import io.lepanto.storage.TableSize;
import io.lepanto.transaction.LockStatus;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.KeySpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that describe the running cluster. docs/monitoring.md explains their columns. */
final class MonitorTables {
  private static final int MAX_QUERIES_PER_NODE = 100;
  private static final String HIDDEN_TEXT = "<insufficient privilege>";

  private record NodeRow(ClusterReport report, int nodeId, double scanShare) {
    @Nullable Object readSample(Function<NodeSample, @Nullable Object> accessor) {
      NodeSample sample = report.samplesByNodeId().get(nodeId);
      return sample == null ? null : accessor.apply(sample);
    }
  }

  private record FragmentRow(ClusterReport report, int fragmentId) {
    FragmentPlacement getPlacement() {
      return report.placement().fragments().get(fragmentId);
    }
  }

  private record ReplicaRow(int nodeId, ReplicaStatus status) {}

  private record SessionRow(SessionStatus session, boolean isVisible) {
    @Nullable Object hideUnlessVisible(Object value) {
      return isVisible ? value : null;
    }

    @Nullable Object readTime(ToLongFunction<SessionStatus> accessor) {
      long micros = accessor.applyAsLong(session);
      return micros == 0 ? null : hideUnlessVisible(DateTimes.convertUnixMicros(micros));
    }

    boolean isIdle() {
      return isVisible && session.state().startsWith("idle");
    }
  }

  private record TaskRow(int processId, TaskStatus task) {}

  private record LockRow(@Nullable String tableName, LockStatus lock) {}

  private record PartRow(TableDescriptor table, int fragmentId, long rowCount, long byteCount) {}

  private record SizeRow(
      TableDescriptor table, LongSummaryStatistics rowCounts, LongSummaryStatistics byteCounts) {}

  private MonitorTables() {}

  static Stream<VirtualTable<?>> defineTables() {
    return Stream.of(
        defineNodes(),
        defineFragments(),
        defineReplicas(),
        defineActivity(),
        defineQueries(),
        defineTasks(),
        defineLocks(),
        defineCursors(),
        defineTableFragments(),
        defineTableSizes());
  }

  private static VirtualTable<?> defineCursors() {
    return createBuilder("pg_cursors", context -> context.getCursors().stream())
        .addText("name", CursorStatus::name)
        .addText("statement", CursorStatus::statementText)
        .addBoolean("is_holdable", CursorStatus::isHoldable)
        .addBoolean("is_binary", CursorStatus::isBinary)
        .addBoolean("is_scrollable", _ -> false)
        .addColumns(DataType.TIMESTAMPTZ, "creation_time", CursorStatus::creationTimestamp)
        .build();
  }

  private static VirtualTable<?> defineNodes() {
    return createBuilder("lepanto_nodes", MonitorTables::listNodes)
        .addInteger("node_id", NodeRow::nodeId)
        .addText("state", row -> ClusterReport.formatName(row.report().getNodeState(row.nodeId())))
        .addDouble("scan_share", NodeRow::scanShare)
        .addBigint("uptime_seconds", row -> row.readSample(NodeSample::uptimeSeconds))
        .addInteger("sessions", row -> row.readSample(NodeSample::sessionCount))
        .addDouble("cpu_usage", row -> row.readSample(NodeSample::cpuUsage))
        .addDouble("query_cpu_share", row -> row.readSample(NodeSample::queryCpuShare))
        .addDouble("commits_per_second", row -> row.readSample(NodeSample::commitRate))
        .addDouble("commit_p50_ms", row -> row.readSample(sample -> sample.findCommitMillis(0.5)))
        .addDouble("commit_p99_ms", row -> row.readSample(sample -> sample.findCommitMillis(0.99)))
        .addBigint("disk_bytes_per_second", row -> row.readSample(NodeSample::diskBytesPerSecond))
        .addBigint(
            "network_bytes_per_second", row -> row.readSample(NodeSample::networkBytesPerSecond))
        .addBigint("free_disk_bytes", row -> row.readSample(NodeSample::freeDiskBytes))
        .build();
  }

  private static VirtualTable<?> defineFragments() {
    return createBuilder("lepanto_fragments", MonitorTables::listFragments)
        .addInteger("fragment_id", FragmentRow::fragmentId)
        .addText(
            "state",
            row -> ClusterReport.formatName(row.report().getFragmentState(row.fragmentId())))
        .addBigint("epoch", row -> row.getPlacement().epoch())
        .addInteger("primary_node_id", row -> row.getPlacement().primaryNodeId())
        .addInteger("backup_node_id", row -> row.getPlacement().backupNodeId())
        .addBoolean("is_backup_complete", row -> row.getPlacement().isBackupComplete())
        .build();
  }

  private static VirtualTable<?> defineReplicas() {
    return createBuilder("lepanto_replicas", MonitorTables::listReplicas)
        .addInteger("fragment_id", row -> row.status().fragmentId())
        .addInteger("node_id", ReplicaRow::nodeId)
        .addText("role", row -> ClusterReport.formatName(row.status().role()))
        .addBigint("epoch", row -> row.status().epoch())
        .addBoolean("is_in_sync", row -> row.status().isInSync())
        .addBigint("last_index", row -> row.status().lastIndex())
        .addBigint("applied_index", row -> row.status().appliedIndex())
        .addBigint("copied_bytes", row -> row.status().copiedBytes())
        .addBigint("total_bytes", row -> row.status().totalBytes())
        .build();
  }

  private static VirtualTable<?> defineActivity() {
    return createBuilder("pg_stat_activity", MonitorTables::listSessions)
        .addText("datname", _ -> "lepanto")
        .addInteger("pid", row -> row.session().processId())
        .addInteger("node_id", row -> SessionStatus.getNodeId(row.session().processId()))
        .addText("usename", row -> row.session().userName())
        .addText("application_name", row -> row.session().applicationName())
        .addText("client_addr", row -> row.hideUnlessVisible(row.session().clientAddress()))
        .addColumns(
            DataType.TIMESTAMPTZ, "backend_start", row -> row.readTime(SessionStatus::startMicros))
        .addColumns(
            DataType.TIMESTAMPTZ,
            "xact_start",
            row -> row.readTime(SessionStatus::transactionStartMicros))
        .addColumns(
            DataType.TIMESTAMPTZ,
            "query_start",
            row -> row.readTime(SessionStatus::queryStartMicros))
        .addColumns(
            DataType.TIMESTAMPTZ,
            "state_change",
            row -> row.readTime(SessionStatus::stateChangeMicros))
        .addText("wait_event_type", row -> row.isIdle() ? "Client" : null)
        .addText("wait_event", row -> row.isIdle() ? "ClientRead" : null)
        .addText("state", row -> row.hideUnlessVisible(row.session().state()))
        .addText("query", row -> row.isVisible() ? row.session().query() : HIDDEN_TEXT)
        .addText("backend_type", _ -> "client backend")
        .build();
  }

  private static VirtualTable<?> defineQueries() {
    return createBuilder("lepanto_queries", MonitorTables::listQueries)
        .addInteger("pid", QueryStatus::processId)
        .addInteger("node_id", query -> SessionStatus.getNodeId(query.processId()))
        .addText("usename", QueryStatus::userName)
        .addBigint("elapsed_ms", QueryStatus::elapsedMillis)
        .addDouble("progress", QueryStatus::getProgress)
        .addBigint(
            "scanned_rows", query -> query.summarizeTasks(TaskStatus::scannedRowCount).getSum())
        .addDouble(
            "scan_skew",
            query -> QueryStatus.computeSkew(query.summarizeTasks(TaskStatus::scannedRowCount)))
        .addDouble(
            "memory_skew",
            query -> QueryStatus.computeSkew(query.summarizeTasks(TaskStatus::peakMemoryBytes)))
        .addText("query", QueryStatus::query)
        .addText("plan", QueryStatus::plan)
        .build();
  }

  private static VirtualTable<?> defineTasks() {
    return createBuilder(
            "lepanto_query_tasks",
            state ->
                listQueries(state)
                    .flatMap(
                        query ->
                            query.tasks().stream()
                                .map(task -> new TaskRow(query.processId(), task))))
        .addInteger("pid", TaskRow::processId)
        .addInteger("node_id", row -> row.task().nodeId())
        .addDouble("progress", row -> row.task().progress())
        .addBigint("scanned_rows", row -> row.task().scannedRowCount())
        .addBigint("exchanged_bytes", row -> row.task().exchangedBytes())
        .addBigint("spilled_bytes", row -> row.task().spilledBytes())
        .addBigint("peak_memory_bytes", row -> row.task().peakMemoryBytes())
        .build();
  }

  private static VirtualTable<?> defineLocks() {
    return createBuilder("lepanto_locks", MonitorTables::listLocks)
        .addInteger("fragment_id", row -> row.lock().fragmentId())
        .addText("transaction_id", row -> formatTransaction(row.lock().transactionId()))
        .addInteger("gateway_node_id", row -> row.lock().transactionId().gatewayNodeId())
        .addText("phase", row -> row.lock().phase())
        .addText("table_name", LockRow::tableName)
        .addText("target", row -> describeTarget(row.lock().span()))
        .addText("key", row -> HexFormat.of().formatHex(row.lock().span().low().getBytes()))
        .addText("mode", row -> ClusterReport.formatName(row.lock().mode()))
        .addBoolean("granted", row -> row.lock().isGranted())
        .build();
  }

  private static VirtualTable<?> defineTableFragments() {
    return createBuilder("lepanto_table_fragments", MonitorTables::listParts)
        .addText("table_name", row -> row.table().name())
        .addInteger("fragment_id", PartRow::fragmentId)
        .addBigint("row_count", PartRow::rowCount)
        .addBigint("byte_count", PartRow::byteCount)
        .build();
  }

  private static VirtualTable<?> defineTableSizes() {
    return createBuilder("lepanto_table_sizes", MonitorTables::listSizes)
        .addText("table_name", row -> row.table().name())
        .addBigint(
            "row_count",
            row ->
                row.table().schema().isReplicated()
                    ? row.rowCounts().getMax()
                    : row.rowCounts().getSum())
        .addBigint("byte_count", row -> row.byteCounts().getSum())
        .addDouble("skew", row -> QueryStatus.computeSkew(row.rowCounts()))
        .addInteger("fragment_count", row -> row.rowCounts().getCount())
        .build();
  }

  private static <T> VirtualTable.Builder<T> createBuilder(
      String name, Function<SystemContext, Stream<T>> lister) {
    return new VirtualTable.Builder<>(
        Catalog.SYSTEM_SCHEMA, name, state -> lister.apply(state.context()));
  }

  private static Stream<NodeRow> listNodes(SystemContext context) {
    ClusterReport report = context.getPrivilegedMonitor().collectReport(0);
    double[] shares = report.computeScanShares();
    return IntStream.range(0, shares.length)
        .mapToObj(nodeId -> new NodeRow(report, nodeId, shares[nodeId]));
  }

  private static Stream<FragmentRow> listFragments(SystemContext context) {
    ClusterReport report = context.getPrivilegedMonitor().collectReport(0);
    return IntStream.range(0, report.placement().getNodeCount())
        .mapToObj(fragmentId -> new FragmentRow(report, fragmentId));
  }

  private static Stream<ReplicaRow> listReplicas(SystemContext context) {
    return context.getPrivilegedMonitor().collectReport(0).samplesByNodeId().entrySet().stream()
        .flatMap(
            node ->
                node.getValue().replicas().stream()
                    .map(status -> new ReplicaRow(node.getKey(), status)));
  }

  private static Stream<SessionRow> listSessions(SystemContext context) {
    Principal principal = context.getPrincipal();
    return context.getMonitor().collectSessions().stream()
        .map(session -> new SessionRow(session, principal.canSeeQueriesOf(session.userName())));
  }

  private static Stream<QueryStatus> listQueries(SystemContext context) {
    return context.getMonitor().collectReport(MAX_QUERIES_PER_NODE).queries().stream()
        .filter(query -> context.getPrincipal().canSeeQueriesOf(query.userName()));
  }

  private static Stream<LockRow> listLocks(SystemContext context) {
    List<LockStatus> locks = context.getPrivilegedMonitor().collectLocks();
    Map<Long, TableDescriptor> tables = mapStoredTables(context);
    return locks.stream()
        .map(
            lock -> {
              TableDescriptor table = tables.get(lock.span().tableId());
              return new LockRow(table == null ? null : table.name(), lock);
            });
  }

  /** The bytes of a table include those of its indexes. */
  private static Stream<PartRow> listParts(SystemContext context) {
    Map<Integer, List<TableSize>> sizesByFragmentId =
        context.getPrivilegedMonitor().collectTableSizes();
    Map<Long, TableDescriptor> tables = mapStoredTables(context);
    List<PartRow> parts = new ArrayList<>();
    sizesByFragmentId.forEach(
        (fragmentId, sizes) -> {
          Map<String, Long> byteCounts = new HashMap<>();
          for (TableSize size : sizes) {
            TableDescriptor table = tables.get(size.tableId());
            if (table != null) {
              byteCounts.merge(table.name(), size.byteCount(), Long::sum);
            }
          }
          for (TableSize size : sizes) {
            TableDescriptor table = tables.get(size.tableId());
            if (table != null && table.schema().tableId() == size.tableId()) {
              parts.add(
                  new PartRow(
                      table,
                      fragmentId,
                      size.rowCount(),
                      byteCounts.getOrDefault(table.name(), 0L)));
            }
          }
        });
    return parts.stream();
  }

  private static Stream<SizeRow> listSizes(SystemContext context) {
    return listParts(context)
        .collect(Collectors.groupingBy(part -> part.table().name()))
        .values()
        .stream()
        .map(
            parts ->
                new SizeRow(
                    parts.getFirst().table(),
                    parts.stream().mapToLong(PartRow::rowCount).summaryStatistics(),
                    parts.stream().mapToLong(PartRow::byteCount).summaryStatistics()));
  }

  /** Returns the user table to which each physical table belongs, by the id of the latter. */
  private static Map<Long, TableDescriptor> mapStoredTables(SystemContext context) {
    Map<Long, TableDescriptor> tables = new HashMap<>();
    for (Relation relation : context.getCatalog().listUserRelations()) {
      if (relation instanceof TableDescriptor table) {
        table.getStoredSchemas().forEach(schema -> tables.put(schema.tableId(), table));
      }
    }
    return tables;
  }

  private static String formatTransaction(TransactionId id) {
    return "%d/%x/%d".formatted(id.gatewayNodeId(), id.incarnation(), id.sequence());
  }

  private static String describeTarget(KeySpan span) {
    if (span.isSchema()) {
      return "schema";
    }
    return span.high() == null ? "key" : "range";
  }
}
