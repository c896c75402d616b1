package io.lepanto.execution.dataflow;

import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import io.lepanto.transaction.TransactionHandle;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a query's gateway and its tasks, of which there is one on each node. The
 * gateway prepares all tasks before it starts any, so an exchange never reaches a node too early.
 */
final class TaskMessages {
  static final RequestType<TaskDescriptor, TaskId> PREPARE =
      new RequestType<>("task.prepare", TaskDescriptor.class, TaskId.class, TrafficClass.QUERY);
  static final MessageType<TaskId> START =
      new MessageType<>("task.start", TaskId.class, TrafficClass.QUERY);
  static final MessageType<TaskId> ABORT =
      new MessageType<>("task.abort", TaskId.class, TrafficClass.QUERY);
  static final MessageType<TaskReport> REPORT =
      new MessageType<>("task.report", TaskReport.class, TrafficClass.QUERY);

  /** Asks a peer which of these queries it no longer coordinates; it also tests the link. */
  static final RequestType<QueryIds, QueryIds> PROBE =
      new RequestType<>("task.probe", QueryIds.class, QueryIds.class, TrafficClass.QUERY);

  private TaskMessages() {}

  /**
   * Everything that a node needs to run its part of a query.
   *
   * @param startMicros when the gateway first tried it, which orders the {@link QueryQueue}
   * @param transaction null if the query touches no table
   */
  record TaskDescriptor(
      long queryId,
      long startMicros,
      QueryRequest request,
      @Nullable TransactionHandle transaction,
      WorkAssignment assignment) {}

  record TaskId(long queryId) {}

  record QueryIds(Set<Long> queryIds) {}

  /**
   * The end of a task.
   *
   * @param statistics for each plan node, in the order of {@link PlanNodes#listNodes}
   */
  record TaskReport(
      long queryId,
      @Nullable ErrorReport error,
      long writtenRowCount,
      List<NodeStatistics.Summary> statistics) {}
}
