package io.lepanto.dataflow.profile;

import io.lepanto.common.io.Activity;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.profile.NodeStatistics.Counter;
import io.lepanto.dataflow.profile.NodeStatistics.Summary;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** What each node of a plan did over the whole cluster. */
public final class QueryProfile {
  private static final double NANOS_PER_MILLISECOND = 1e6;
  private static final int MAX_LISTED_NODE_COUNT = 16;

  private final IdentityHashMap<PlanNode, Summary> summariesByNode = new IdentityHashMap<>();
  private final int taskCount;
  private final PlanNode root;
  private final List<NodeLoad> loads;

  public QueryProfile(Plan plan, TaskSummary summary) {
    taskCount = summary.loads().size();
    root = plan.root();
    loads = summary.loads();
    List<PlanNode> nodes = PlanNodes.listNodes(plan);
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      summariesByNode.put(nodes.get(nodeIndex), summary.statistics().get(nodeIndex));
    }
  }

  /** Returns the lines that EXPLAIN ANALYZE prints under {@code node}. */
  @SuppressWarnings("ReferenceEquality") // Equal plan nodes can occur twice.
  public List<String> describeNode(PlanNode node) {
    Summary summary = summariesByNode.get(node);
    if (summary == null) {
      return List.of();
    }
    List<String> lines = new ArrayList<>(summary.decisions());
    for (Counter counter : Counter.values()) {
      if (summary.getSum(counter) > 0 || counter == Counter.OUTPUT_ROWS) {
        lines.add(counter.getLabel() + ": " + formatCounter(summary, counter));
      }
    }
    summary
        .removedRowCounts()
        .forEach((filter, rowCount) -> lines.add("rows removed by " + filter + ": " + rowCount));
    if (node == root) {
      addNodeLines(lines);
    }
    return lines;
  }

  private void addNodeLines(List<String> lines) {
    List<NodeLoad> sorted =
        loads.stream().sorted(Comparator.comparingLong(NodeLoad::busyNanos)).toList();
    if (sorted.size() > 1) {
      lines.add(
          String.format(
              Locale.ROOT,
              "busy: median node %.3f ms, node %d %.3f ms",
              (double) sorted.get(sorted.size() / 2).busyNanos() / NANOS_PER_MILLISECOND,
              sorted.getLast().nodeId(),
              (double) sorted.getLast().busyNanos() / NANOS_PER_MILLISECOND));
    }
    sorted.reversed().stream()
        .limit(MAX_LISTED_NODE_COUNT)
        .map(QueryProfile::formatActivities)
        .forEach(lines::add);
  }

  private static String formatActivities(NodeLoad load) {
    return Arrays.stream(Activity.values())
        .map(
            activity ->
                String.format(
                    Locale.ROOT,
                    "%s %.1f",
                    activity.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    (double) load.activityNanos()[activity.ordinal()] / NANOS_PER_MILLISECOND))
        .collect(Collectors.joining(", ", "node " + load.nodeId() + ": ", " ms"));
  }

  private String formatCounter(Summary summary, Counter counter) {
    long sum = summary.getSum(counter);
    long maximum = summary.getMaximum(counter);
    double mean = (double) sum / taskCount;
    return switch (counter) {
      case BUSY_NANOS ->
          String.format(
              Locale.ROOT,
              "%.3f ms (busiest node %.3f, mean %.3f)",
              (double) sum / NANOS_PER_MILLISECOND,
              (double) maximum / NANOS_PER_MILLISECOND,
              mean / NANOS_PER_MILLISECOND);
      case SEND_BUFFER_BYTES, RECEIVE_BUFFER_BYTES ->
          String.format(Locale.ROOT, "busiest node %d, mean %.0f", maximum, mean);
      default -> String.format(Locale.ROOT, "%d (busiest node %d, mean %.0f)", sum, maximum, mean);
    };
  }
}
