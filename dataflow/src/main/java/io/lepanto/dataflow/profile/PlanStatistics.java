package io.lepanto.dataflow.profile;

import io.lepanto.catalog.StatementSequences;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.profile.NodeStatistics.Counter;
import io.lepanto.dataflow.profile.NodeStatistics.Summary;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import java.util.IdentityHashMap;
import java.util.List;

/** The statistics of every node of a plan, in one task. Thread-safe. */
public final class PlanStatistics {
  private final List<PlanNode> nodes;
  private final IdentityHashMap<PlanNode, NodeStatistics> statisticsByNode =
      new IdentityHashMap<>();

  public PlanStatistics(Plan plan) {
    nodes = PlanNodes.listNodes(plan);
  }

  public synchronized NodeStatistics getStatistics(PlanNode node) {
    return statisticsByNode.computeIfAbsent(node, _ -> new NodeStatistics());
  }

  /** Returns the values so far, as the summary of the task on {@code nodeId}. */
  public TaskSummary summarize(
      int nodeId,
      long writtenRowCount,
      long peakMemoryBytes,
      long busyNanos,
      long[] activityNanos,
      boolean hasEnded) {
    List<NodeStatistics> statistics = nodes.stream().map(this::getStatistics).toList();
    List<Summary> summaries = statistics.stream().map(NodeStatistics::summarize).toList();

    NodeLoad load =
        new NodeLoad(
            nodeId,
            hasEnded ? 1 : computeProgress(),
            sumCounter(summaries, Counter.SCANNED_ROWS),
            sumCounter(summaries, Counter.READ_BYTES),
            sumCounter(summaries, Counter.EXCHANGED_BYTES),
            sumCounter(summaries, Counter.SPILLED_BYTES),
            peakMemoryBytes,
            busyNanos,
            activityNanos);
    return new TaskSummary(
        writtenRowCount, summaries, List.of(load), StatementSequences.Effects.NONE);
  }

  /** Returns the share of rows scanned. A scan that is not planned yet counts as an average one. */
  private double computeProgress() {
    List<NodeStatistics> scans =
        nodes.stream().filter(PlanNode.Scan.class::isInstance).map(this::getStatistics).toList();
    List<NodeStatistics> planned =
        scans.stream()
            .filter(scan -> scan.getPlannedRowCount() != NodeStatistics.NOT_PLANNED)
            .toList();
    double plannedRowCount =
        planned.stream().mapToDouble(scan -> (double) scan.getPlannedRowCount()).sum();
    double finishedRowCount =
        planned.stream().mapToDouble(scan -> (double) scan.getFinishedRowCount()).sum();
    return plannedRowCount == 0
        ? 0
        : finishedRowCount / plannedRowCount * planned.size() / scans.size();
  }

  private static long sumCounter(List<Summary> summaries, Counter counter) {
    return summaries.stream().mapToLong(summary -> summary.getSum(counter)).sum();
  }
}
