package io.lepanto.dataflow.profile;

import io.lepanto.catalog.StatementSequences;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the tasks of one subtree have done.
 *
 * @param statistics for each plan node, in the order of {@code PlanNodes.listNodes}
 * @param loads one for each task
 */
public record TaskSummary(
    long writtenRowCount,
    List<NodeStatistics.Summary> statistics,
    List<NodeLoad> loads,
    StatementSequences.Effects sequenceEffects) {
  public static TaskSummary combine(Collection<TaskSummary> parts) {
    return parts.stream().reduce(TaskSummary::combineWith).orElseThrow();
  }

  public TaskSummary withEffects(StatementSequences.Effects effects) {
    return new TaskSummary(writtenRowCount, statistics, loads, effects);
  }

  private TaskSummary combineWith(TaskSummary other) {
    return new TaskSummary(
        writtenRowCount + other.writtenRowCount,
        IntStream.range(0, statistics.size())
            .mapToObj(index -> statistics.get(index).combineWith(other.statistics.get(index)))
            .toList(),
        Stream.concat(loads.stream(), other.loads.stream()).toList(),
        sequenceEffects.combineWith(other.sequenceEffects));
  }
}
