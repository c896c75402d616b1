package io.lepanto.dataflow.task;

import io.lepanto.catalog.SequenceScope;
import io.lepanto.catalog.StatementSequences;
import io.lepanto.common.io.Activity;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.memory.PeakReservation;
import io.lepanto.dataflow.QueryOptions;
import io.lepanto.dataflow.QueryRequest;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.exchange.QueryChannels;
import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.profile.PlanStatistics;
import io.lepanto.dataflow.profile.TaskSummary;
import io.lepanto.dataflow.task.TaskMessages.TaskDescriptor;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.Batches;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.replication.PlacementMap;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.transaction.FragmentAccess;
import io.lepanto.transaction.TransactionHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the executors of one task share. Only the thread that walks the plan modifies it. */
public final class TaskState {
  /** The speed of a node whose queries get all the CPU time that they can use. */
  private static final int FULL_SPEED = 1000;

  private final int nodeId;
  private final TaskDescriptor descriptor;
  private final TaskContext context;
  private final FragmentAccess fragments;
  private final PlacementMap placementMap;
  private final @Nullable GatewayLink gateway;
  private final Exchange exchange;
  private final PeakReservation resultMemory;
  private final Redistributor redistributor;
  private final PlanStatistics statistics;
  private final FragmentViews views;
  private final SliceScheduler sliceScheduler;
  private final @Nullable StatementSequences sequences;
  private StatementContext statementContext;
  private boolean hasLargeScan;

  /**
   * Creates the state of a task.
   *
   * @param gateway the connection to the session, or null on every other node
   */
  public TaskState(
      NodeServices node,
      TaskDescriptor descriptor,
      TaskContext context,
      PlanStatistics statistics,
      QueryChannels channels,
      @Nullable GatewayLink gateway) {
    nodeId = node.environment().nodeId();
    this.descriptor = descriptor;
    this.context = context;
    this.statistics = statistics;
    fragments = node.fragments();
    placementMap = node.placementMap();
    this.gateway = gateway;
    // The session's thread creates the gateway's task, and may hold results long after its end.
    resultMemory =
        new PeakReservation(
            Objects.requireNonNullElse(
                AllocationMeter.findAccount(), context.getMemoryAccount().getHeapAccount()));
    WorkAssignment assignment = descriptor.assignment();
    exchange = new Exchange(channels, context, assignment.sliceOwners());
    exchange.setSpeedSource(this::getSpeed);
    views = new FragmentViews(fragmentId -> fragments.openReadView(getTransaction(), fragmentId));
    sliceScheduler = new SliceScheduler(node.environment(), node.rpc(), descriptor, context, views);
    redistributor =
        new Redistributor(
            context,
            exchange,
            nodeId,
            assignment,
            rows -> sliceScheduler.scheduleStage(rows, exchange));
    SequenceScope scope = descriptor.request().sequences();
    sequences = scope == null ? null : new StatementSequences(node.sequences(), scope, true);
    statementContext = descriptor.request().context().withSequences(sequences);
  }

  public int getNodeId() {
    return nodeId;
  }

  public QueryRequest getRequest() {
    return descriptor.request();
  }

  public QueryOptions getOptions() {
    return descriptor.request().options();
  }

  public WorkAssignment getAssignment() {
    return descriptor.assignment();
  }

  /** Returns the transaction of a query that touches tables. */
  public TransactionHandle getTransaction() {
    return Objects.requireNonNull(descriptor.transaction());
  }

  /** Fails with 57P03 if the query has no copy of a fragment. */
  public void checkAvailable(int fragmentId) {
    if (getAssignment().unavailableFragmentIds().contains(fragmentId)) {
      throw placementMap.getPlacement().createUnavailableError(fragmentId);
    }
  }

  public TaskContext getContext() {
    return context;
  }

  public FragmentAccess getFragmentAccess() {
    return fragments;
  }

  public FragmentViews getViews() {
    return views;
  }

  public SliceScheduler getSliceScheduler() {
    return sliceScheduler;
  }

  public SliceSet getOwnSlices() {
    return sliceScheduler.getOwnSlices();
  }

  /** Makes this node report its speed, so that a small query never moves partitions. */
  public void recordLargeScan() {
    hasLargeScan = true;
  }

  private int getSpeed() {
    return switch (getOptions().stragglerAvoidance()) {
      case OFF -> 0;
      case ON ->
          hasLargeScan
              ? (int) Math.ceil(FULL_SPEED * context.getThreads().getAvailableCpuShare())
              : 0;
      case AGGRESSIVE ->
          Math.floorMod(descriptor.queryId() + nodeId, 3) == 0 ? FULL_SPEED / 3 : FULL_SPEED;
    };
  }

  public @Nullable GatewayLink getGateway() {
    return gateway;
  }

  public Exchange getExchange() {
    return exchange;
  }

  public Redistributor getRedistributor() {
    return redistributor;
  }

  public StatementContext getStatementContext() {
    return statementContext;
  }

  /** Appends the value of an init plan to the parameters. */
  public void setLastParameter(int index, @Nullable Object value) {
    List<@Nullable Object> parameters =
        new ArrayList<>(statementContext.parameters().subList(0, index));
    parameters.add(value);
    statementContext = statementContext.withParameters(parameters);
  }

  public RowSource getGatewayInput(String name) {
    return gateway == null ? RowSource.EMPTY : gateway.getInput(name);
  }

  /** Returns a consumer of the query's result, which has rows only on the gateway. */
  public BatchConsumer createResultConsumer() {
    return gateway == null
        ? new BatchSink(_ -> {})
        : Batches.limitBatchSize(
            new BatchSink(
                batch ->
                    context.getProfiler().runWait(() -> gateway.putResult(batch, resultMemory))));
  }

  public NodeStatistics getStatistics(PlanNode node) {
    return statistics.getStatistics(node);
  }

  /** Returns what this task has done so far. Any thread may call it. */
  public TaskSummary summarize(long writtenRowCount, boolean hasEnded) {
    TaskSummary summary =
        statistics.summarize(
            nodeId,
            writtenRowCount,
            context.getMemoryAccount().getPeakBytes(),
            context.getProfiler().getBusyNanos(),
            Arrays.stream(Activity.values()).mapToLong(context.getThreads()::getNanos).toArray(),
            hasEnded);
    return hasEnded && sequences != null ? summary.withEffects(sequences.getEffects()) : summary;
  }
}
