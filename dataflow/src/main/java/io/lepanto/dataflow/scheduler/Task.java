package io.lepanto.dataflow.scheduler;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.StatementThreads;
import io.lepanto.dataflow.exchange.NodeTree;
import io.lepanto.dataflow.exchange.QueryChannels;
import io.lepanto.dataflow.executor.PlanExecutor;
import io.lepanto.dataflow.profile.NodeStatistics.Counter;
import io.lepanto.dataflow.profile.TaskSummary;
import io.lepanto.dataflow.profile.TcpCounters;
import io.lepanto.dataflow.task.GatewayLink;
import io.lepanto.dataflow.task.TaskContext;
import io.lepanto.dataflow.task.TaskMessages;
import io.lepanto.dataflow.task.TaskMessages.ProgressRequest;
import io.lepanto.dataflow.task.TaskMessages.TaskCompletion;
import io.lepanto.dataflow.task.TaskMessages.TaskDescriptor;
import io.lepanto.dataflow.task.TaskMessages.TaskFailure;
import io.lepanto.dataflow.task.TaskMessages.TaskId;
import io.lepanto.dataflow.task.TaskMessages.TaskStart;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part of a query, as a member of the query's tree. It lasts until its own work and that
 * of its subtree have succeeded, or until it is aborted and its drivers have stopped. Thread-safe.
 */
final class Task {
  private static final Logger LOGGER = LoggerFactory.getLogger(Task.class);

  private final TaskDescriptor descriptor;
  private final NodeTree tree;
  private final TaskState state;
  private final QueryChannels channels;
  private final Rpc rpc;
  private final Runnable deregisterAction;

  /** The summaries of this node, and of the children whose subtrees have succeeded. */
  private final Map<Integer, TaskSummary> summariesByNode = new HashMap<>();

  private volatile boolean isAbortedByParent;

  Task(
      TaskDescriptor descriptor,
      NodeTree tree,
      TaskState state,
      QueryChannels channels,
      Rpc rpc,
      Runnable deregisterAction) {
    this.descriptor = descriptor;
    this.tree = tree;
    this.state = state;
    this.channels = channels;
    this.rpc = rpc;
    this.deregisterAction = deregisterAction;
  }

  TaskDescriptor getDescriptor() {
    return descriptor;
  }

  NodeTree getTree() {
    return tree;
  }

  TaskState getState() {
    return state;
  }

  /** Starts the children with the {@code message}, and then this node's own work. */
  void start(Supplier<TaskStart> message) {
    try {
      if (!tree.childIds().isEmpty()) {
        sendToChildren(TaskMessages.START, message.get());
      }
    } catch (RuntimeException | StackOverflowError failure) {
      fail(failure);
    }
    // A failure is reported at once, because a driver may be blocked on the client's input.
    state.getContext().addAbortListener(this::handleAbort);
    state.getContext().getThreads().execute(this::run);
  }

  /** Aborts the query everywhere, with {@code cause} as its error. */
  void fail(Throwable cause) {
    state.getContext().abort(cause);
  }

  /** Aborts this subtree of a query that the gateway has already ended. */
  void cancel() {
    isAbortedByParent = true;
    fail(GatewayLink.createCancellation());
  }

  /** Records that this node's own work, or the subtree of a child, has succeeded. */
  void addSummary(int nodeId, TaskSummary summary) {
    TaskSummary total;
    synchronized (this) {
      summariesByNode.put(nodeId, summary);
      if (summariesByNode.size() <= tree.childIds().size()) {
        return;
      }
      total = TaskSummary.combine(summariesByNode.values());
    }
    GatewayLink gateway = state.getGateway();
    if (gateway == null) {
      rpc.sendMessage(
          tree.parentId(),
          TaskMessages.COMPLETION,
          new TaskCompletion(descriptor.queryId(), total));
    } else {
      gateway.complete(total);
    }
    // Only now, so that a probe finds no task missing whose completion is yet to be sent.
    deregisterAction.run();
  }

  /** Returns the parent, and the children that have not completed. */
  synchronized List<Integer> listActiveNeighbors() {
    return Stream.concat(tree.childIds().stream(), Stream.of(tree.parentId()))
        .filter(nodeId -> nodeId != NodeTree.NO_PARENT && !summariesByNode.containsKey(nodeId))
        .toList();
  }

  /** Returns what this subtree has done so far, without the nodes that do not answer in time. */
  CompletableFuture<TaskSummary> collectProgress(long timeoutMillis) {
    Map<Integer, TaskSummary> parts = new ConcurrentHashMap<>();
    parts.put(tree.localNodeId(), state.summarize(0, false));
    ProgressRequest request = new ProgressRequest(descriptor.queryId(), timeoutMillis * 2 / 3);
    Duration timeout = Duration.ofMillis(timeoutMillis);
    CompletableFuture<?>[] responses =
        listActiveNeighbors().stream()
            .filter(nodeId -> nodeId != tree.parentId())
            .map(
                childId ->
                    rpc.sendRequest(childId, TaskMessages.PROGRESS, request, timeout)
                        .thenAccept(summary -> parts.put(childId, summary)))
            .toArray(CompletableFuture[]::new);
    return CompletableFuture.allOf(responses)
        .handle(
            (_, _) -> {
              synchronized (this) {
                parts.putAll(summariesByNode);
              }
              return TaskSummary.combine(parts.values());
            });
  }

  private void run() {
    TaskContext context = state.getContext();
    AtomicLong writtenRowCount = new AtomicLong();
    try {
      long earlierRetransmitCount = readRetransmitCount();
      try (context;
          PlanExecutor executor = new PlanExecutor(state)) {
        context.runRootDriver(() -> writtenRowCount.set(executor.runPlan()));
      }
      channels.deregister();
      if (state.getOptions().measuresTime()) {
        StatementThreads.flushTimes();
      }
      state
          .getStatistics(descriptor.request().plan().root())
          .addCount(Counter.RETRANSMITS, readRetransmitCount() - earlierRetransmitCount);
      addSummary(tree.localNodeId(), state.summarize(writtenRowCount.get(), true));
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
    context.addAbortListener(_ -> deregisterAction.run());
  }

  private long readRetransmitCount() {
    return state.getOptions().measuresTime() ? TcpCounters.readRetransmitCount() : 0;
  }

  private void handleAbort(DatabaseException cause) {
    long queryId = descriptor.queryId();
    if (cause.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("task failed: queryId={}", Long.toHexString(queryId), cause);
    }
    GatewayLink gateway = state.getGateway();
    if (gateway != null) {
      gateway.fail(cause);
    } else if (!isAbortedByParent) {
      rpc.sendMessage(
          descriptor.assignment().gatewayNodeId(),
          TaskMessages.FAILURE,
          new TaskFailure(queryId, cause.getReport()));
    }
    sendToChildren(TaskMessages.ABORT, new TaskId(queryId));
    channels.close(cause);
  }

  private <M> void sendToChildren(MessageType<M> type, M message) {
    tree.childIds().forEach(childId -> rpc.sendMessage(childId, type, message));
  }
}
