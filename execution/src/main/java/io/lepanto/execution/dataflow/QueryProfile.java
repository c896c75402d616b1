package io.lepanto.execution.dataflow;

import io.lepanto.execution.dataflow.NodeStatistics.Counter;
import io.lepanto.execution.dataflow.NodeStatistics.Summary;
import io.lepanto.execution.dataflow.TaskMessages.TaskReport;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;

/** What each node of a plan did over the whole cluster. It is empty unless it was requested. */
public final class QueryProfile {
  private final IdentityHashMap<PlanNode, List<Summary>> summariesByNode = new IdentityHashMap<>();

  QueryProfile(Plan plan, List<TaskReport> reports) {
    if (reports.getFirst().statistics().isEmpty()) {
      return;
    }
    List<PlanNode> nodes = PlanNodes.listNodes(plan);
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      List<Summary> summaries = new ArrayList<>();
      for (TaskReport report : reports) {
        summaries.add(report.statistics().get(nodeIndex));
      }
      summariesByNode.put(nodes.get(nodeIndex), summaries);
    }
  }

  /** Returns the lines that EXPLAIN ANALYZE prints under {@code node}. */
  public List<String> describeNode(PlanNode node) {
    List<Summary> summaries = summariesByNode.get(node);
    if (summaries == null) {
      return List.of();
    }
    List<String> lines = new ArrayList<>(summaries.getFirst().decisions());
    for (Counter counter : Counter.values()) {
      LongSummaryStatistics counts =
          summaries.stream()
              .mapToLong(summary -> summary.counts()[counter.ordinal()])
              .summaryStatistics();
      if (counts.getSum() > 0 || counter == Counter.OUTPUT_ROWS) {
        lines.add(
            String.format(
                Locale.ROOT,
                "%s: %d (busiest node %d, mean %.0f)",
                counter.getLabel(),
                counts.getSum(),
                counts.getMax(),
                counts.getAverage()));
      }
    }
    return lines;
  }
}
