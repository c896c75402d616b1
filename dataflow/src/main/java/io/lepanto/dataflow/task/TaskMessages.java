package io.lepanto.dataflow.task;

import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.dataflow.QueryRequest;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.exchange.NodeTree;
import io.lepanto.dataflow.profile.TaskSummary;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import io.lepanto.transaction.TransactionHandle;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The messages between the tasks of a query, of which there is one on each node. They follow the
 * query's {@link NodeTree}: a start or an abort goes down, and a completion comes up once the whole
 * subtree has succeeded. Only a failure goes straight to the gateway, since the tree may be broken.
 */
public final class TaskMessages {
  public static final MessageType<TaskStart> START =
      new MessageType<>("task.start", TaskStart.class, TrafficClass.QUERY);
  public static final MessageType<TaskId> ABORT =
      new MessageType<>("task.abort", TaskId.class, TrafficClass.QUERY);
  public static final MessageType<TaskCompletion> COMPLETION =
      new MessageType<>("task.completion", TaskCompletion.class, TrafficClass.QUERY);
  public static final MessageType<TaskFailure> FAILURE =
      new MessageType<>("task.failure", TaskFailure.class, TrafficClass.QUERY);

  /** Asks a peer for which of these queries it has no task; it also tests the link. */
  public static final RequestType<QueryIds, QueryIds> PROBE =
      new RequestType<>("task.probe", QueryIds.class, QueryIds.class, TrafficClass.QUERY);

  /** Asks a child what its subtree has done so far. */
  public static final RequestType<ProgressRequest, TaskSummary> PROGRESS =
      new RequestType<>(
          "task.progress", ProgressRequest.class, TaskSummary.class, TrafficClass.QUERY);

  /** Asks the other reader of a fragment for slices that it has not started. */
  public static final RequestType<StealRequest, StealResponse> STEAL =
      new RequestType<>("task.steal", StealRequest.class, StealResponse.class, TrafficClass.QUERY);

  private TaskMessages() {}

  /**
   * A thief's request for slices of one stage.
   *
   * @param backlogNanos the time that the thief needs for the slices that it already has
   * @param ownSliceNanos the time that it needs for each of its own slices
   * @param stolenSliceNanos the time that it needs for each stolen slice
   */
  public record StealRequest(
      long queryId,
      int stageId,
      int fragmentId,
      long backlogNanos,
      long ownSliceNanos,
      long stolenSliceNanos,
      int maxSliceCount) {}

  /**
   * The slices that the thief must now run, because their owner will not.
   *
   * @param isExhausted whether every later request would be refused
   */
  public record StealResponse(List<Integer> sliceIds, boolean isExhausted) {
    public static final StealResponse REFUSAL = new StealResponse(List.of(), false);
  }

  /**
   * Everything that a node needs to run its part of a query.
   *
   * @param startMicros when the gateway first tried it, which orders the {@link QueryQueue}
   * @param transaction null if the query touches no table
   */
  public record TaskDescriptor(
      long queryId,
      long startMicros,
      QueryRequest request,
      @Nullable TransactionHandle transaction,
      WorkAssignment assignment) {}

  /** Carries a {@link TaskDescriptor}, which only the gateway encodes. */
  public record TaskStart(long queryId, int gatewayNodeId, byte[] descriptor) {}

  public record TaskId(long queryId) {}

  public record QueryIds(Set<Long> queryIds) {}

  public record TaskCompletion(long queryId, TaskSummary summary) {}

  public record TaskFailure(long queryId, ErrorReport error) {}

  public record ProgressRequest(long queryId, long timeoutMillis) {}
}
