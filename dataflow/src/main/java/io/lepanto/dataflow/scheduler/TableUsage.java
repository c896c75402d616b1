package io.lepanto.dataflow.scheduler;

import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.QueryOptions;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.replication.Placement;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.transaction.TransactionHandle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How much of the cluster a plan needs, from least to most. */
enum TableUsage {
  /** The gateway runs it alone, without a snapshot. */
  NONE,
  /** One copy of any fragment is enough. */
  READS_REPLICATED,
  READS_DISTRIBUTED,
  WRITES;

  static TableUsage analyzePlan(Plan plan) {
    return PlanNodes.listNodes(plan).stream()
        .map(
            node ->
                switch (node) {
                  case PlanNode.Write _ -> WRITES;
                  case PlanNode.Scan scan ->
                      scan.table().schema().isReplicated() ? READS_REPLICATED : READS_DISTRIBUTED;
                  default -> NONE;
                })
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  boolean writesRows() {
    return this == WRITES;
  }

  /** Decides which node works on which slice. */
  WorkAssignment assignWork(
      int gatewayNodeId,
      Placement placement,
      @Nullable TransactionHandle handle,
      QueryOptions options) {
    int fragmentCount = placement.getNodeCount();
    List<List<Integer>> readers = new ArrayList<>(Collections.nCopies(fragmentCount, List.of()));
    if (handle == null) {
      return WorkAssignment.assignSlices(gatewayNodeId, readers);
    }
    List<List<Integer>> candidates =
        IntStream.range(0, fragmentCount)
            .mapToObj(fragmentId -> findReaders(fragmentId, placement, handle, options))
            .toList();
    if (this != READS_REPLICATED) {
      return WorkAssignment.assignSlices(gatewayNodeId, candidates);
    }
    // The gateway's own fragment comes first, then the following ones.
    IntStream.range(0, fragmentCount)
        .map(distance -> (gatewayNodeId + distance) % fragmentCount)
        .filter(fragmentId -> !candidates.get(fragmentId).isEmpty())
        .findFirst()
        .ifPresent(fragmentId -> readers.set(fragmentId, candidates.get(fragmentId).subList(0, 1)));
    return WorkAssignment.assignSlices(gatewayNodeId, readers);
  }

  private List<Integer> findReaders(
      int fragmentId, Placement placement, TransactionHandle handle, QueryOptions options) {
    Integer participantNodeId = handle.participantNodeIds().get(fragmentId);
    if (participantNodeId != null) {
      return List.of(participantNodeId);
    }
    if (writesRows() || handle.snapshot().skippedFragmentIds().contains(fragmentId)) {
      return List.of();
    }
    List<Integer> readerIds = placement.getReaderNodeIds(fragmentId);
    return options.spreadsLoad() || readerIds.isEmpty() ? readerIds : readerIds.subList(0, 1);
  }
}
