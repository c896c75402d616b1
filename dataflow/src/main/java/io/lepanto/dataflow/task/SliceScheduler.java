package io.lepanto.dataflow.task;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Clock;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.dataflow.QueryOptions;
import io.lepanto.dataflow.QueryOptions.StragglerAvoidance;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.SliceSet;
import io.lepanto.dataflow.distribution.SlicedRows;
import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.profile.NodeStatistics.Counter;
import io.lepanto.dataflow.task.TaskMessages.StealRequest;
import io.lepanto.dataflow.task.TaskMessages.StealResponse;
import io.lepanto.dataflow.task.TaskMessages.TaskDescriptor;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.rpc.Rpc;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.storage.ReadView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One task's part in work stealing. A <em>stage</em> produces {@link SlicedRows} for a consumer
 * that accepts them on any node. A node runs its slices in rounds, and during each round asks the
 * other reader of each of its copies for more.
 *
 * <p>The owner alone decides who runs a slice, and a thief that misses a response fails the query.
 * So in a query that succeeds, each slice has run once. See journal/stragglers.md.
 */
public final class SliceScheduler {
  /** In a shorter stage, a request and a cold read cost more than they save. */
  private static final long MIN_STAGE_NANOS = SliceQueue.ROUND_NANOS;

  /** How long an idle thief waits for its copy to reach the snapshot. */
  private static final Duration VIEW_TIMEOUT = Duration.ofMillis(20);

  private static final int MAX_HELD_ROW_COUNT = 1 << 17;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** The other reader of a fragment, which owns some of its slices. */
  private record Victim(int nodeId, int fragmentId) {}

  private final int nodeId;
  private final Clock clock;
  private final Rpc rpc;
  private final TaskDescriptor descriptor;
  private final TaskContext context;
  private final FragmentViews views;
  private final SliceSet ownSlices;
  private final boolean isForced;

  /** By stage id. A thief may create a queue before this node has reached the stage. */
  private final Map<Integer, SliceQueue> queues = new ConcurrentHashMap<>();

  private final IdentityHashMap<SlicedRows, PlanNode> planNodes = new IdentityHashMap<>();
  private int nextStageId;
  private int retainedStageCount;

  SliceScheduler(
      NodeEnvironment environment,
      Rpc rpc,
      TaskDescriptor descriptor,
      TaskContext context,
      FragmentViews views) {
    this.rpc = rpc;
    this.descriptor = descriptor;
    this.context = context;
    this.views = views;
    nodeId = environment.nodeId();
    clock = environment.clock();
    if (descriptor.request().options().retainsOutput()) {
      context.retainOutput(
          () ->
              RetainedOutputs.OUTPUTS.removeIf(output -> output.queryId() == descriptor.queryId()));
    }
    ownSlices = descriptor.assignment().getSlices(nodeId);
    isForced = descriptor.request().options().stragglerAvoidance() == StragglerAvoidance.AGGRESSIVE;
  }

  /** Answers a thief. It never blocks, and any thread may call it. */
  public StealResponse grantSlices(StealRequest request) {
    SliceQueue queue = getQueue(request.stageId());
    if (isForced) {
      int maxCount =
          1
              + Math.floorMod(
                  request.queryId() + request.stageId() + nodeId, Partitioning.SLICE_COUNT);
      return queue.removeSlices(request.fragmentId(), count -> count <= maxCount);
    }
    StealResponse response = queue.grantSlices(request, clock.getNanos());
    if (descriptor.request().options().stragglerAvoidance() != StragglerAvoidance.REPEAT) {
      return response;
    }
    return response.sliceIds().isEmpty()
        ? queue.offerRepeat(request, clock.getNanos())
        : new StealResponse(response.sliceIds(), false);
  }

  public StealResponse commitRepeat(StealRequest request) {
    return getQueue(request.stageId()).commitRepeat();
  }

  /** Records the plan node of {@code rows}, which identifies their stage across attempts. */
  public void recordPlanNode(DistributedRows rows, PlanNode node) {
    planNodes.put(rows.sliced(), node);
  }

  /** Copies the input of an exchange, unless a new stage feeds it and so retains it already. */
  Exchange.Input retainInput(Exchange.Input input) {
    if (retainedStageCount < nextStageId) {
      retainedStageCount = nextStageId;
      return input;
    }
    return new Exchange.Input(
        input.representations(),
        RetainedOutputs.copyRows(input.rows(), new RowBuffer(context, input.representations())));
  }

  SliceSet getOwnSlices() {
    return ownSlices;
  }

  /** Returns the lazily evaluated rows of the slices that this node will run. It is collective. */
  RowSource scheduleStage(DistributedRows rows, Exchange exchange) {
    Stage stage = new Stage(nextStageId++, rows);
    if (isForced) {
      // Between the barriers, every task exists and none has started the stage.
      exchange.sumValues();
      stage.stealWhileIdle(REQUEST_TIMEOUT);
      exchange.sumValues();
    }
    return stage;
  }

  private SliceQueue getQueue(int stageId) {
    return queues.computeIfAbsent(stageId, _ -> new SliceQueue(ownSlices, clock.getNanos()));
  }

  private List<Victim> listVictims() {
    WorkAssignment assignment = descriptor.assignment();
    List<Victim> victims = new ArrayList<>();
    for (int fragmentId = 0; fragmentId < assignment.getFragmentCount(); fragmentId++) {
      List<Integer> readerIds = assignment.readers().get(fragmentId);
      for (int readerId : readerIds.contains(nodeId) ? readerIds : List.<Integer>of()) {
        if (readerId != nodeId && assignment.getSliceMask(fragmentId, readerId) != 0) {
          victims.add(new Victim(readerId, fragmentId));
        }
      }
    }
    return victims;
  }

  /** This node's rounds and requests in one stage. One thread at a time uses it. */
  private final class Stage implements RowSource {
    private final int stageId;
    private final SlicedRows rows;
    private final SliceQueue queue;
    private final boolean isDivided;
    private final NodeStatistics statistics = context.getProfiler().getCurrentOperator();

    /** Those that may still have unstarted slices. */
    private final List<Victim> victims;

    private final Map<Victim, SliceSet> repeats = new HashMap<>();

    private final Map<Victim, CompletableFuture<StealResponse>> responses = new HashMap<>();

    private final List<Representation> representations;
    private final RetainedOutputs.StageKey key;

    Stage(int stageId, DistributedRows input) {
      this.stageId = stageId;
      rows = Objects.requireNonNull(input.sliced());
      representations = input.getRepresentations();
      key =
          new RetainedOutputs.StageKey(
              nodeId,
              descriptor.assignment().gatewayNodeId(),
              descriptor.startMicros(),
              PlanNodes.listNodes(descriptor.request().plan()).indexOf(planNodes.get(rows)));
      queue = getQueue(stageId);
      isDivided = rows.isLarge() || isForced;
      victims = isDivided ? listVictims() : List.of();
    }

    @Override
    public void produce(Supplier<BatchConsumer> consumers) {
      ConsumerPool pool = new ConsumerPool(consumers);
      for (RetainedOutputs.Output output : RetainedOutputs.OUTPUTS) {
        if (output.key().equals(key) && queue.tryRemoveSlices(output.slices())) {
          statistics.addCount(Counter.REPLAYED_SLICES, output.slices().sliceIds().size());
          RetainedOutputs.replayRows(output.rows(), pool.borrowConsumer());
        }
      }
      long startNanos = clock.getNanos();
      while (!pool.isSatisfied()) {
        collectResponses(false);
        boolean maySteal = clock.getNanos() - startNanos >= MIN_STAGE_NANOS;
        SliceSet slices = queue.startRound(isDivided, clock.getNanos());
        if (slices != null) {
          if (maySteal) {
            sendRequests();
          }
          runRound(slices, pool);
        } else if (!collectResponses(true) && !(maySteal && stealWhileIdle(VIEW_TIMEOUT))) {
          break;
        }
      }
      queue.discardSlices();
      repeats.forEach((victim, slices) -> repeatRound(victim, slices, pool));
      pool.finishConsumers(context);
    }

    private void runRound(SliceSet slices, ConsumerPool pool) {
      RowSource source = rows.readSlices(slices);
      QueryOptions options = descriptor.request().options();
      if (options.retainsOutput()) {
        for (RetainedOutputs.Output output : RetainedOutputs.OUTPUTS) {
          if (output.key().equals(key) && output.slices().equals(slices)) {
            statistics.addCount(Counter.REPLAYED_SLICES, slices.sliceIds().size());
            RetainedOutputs.replayRows(output.rows(), pool.borrowConsumer());
            return;
          }
        }
        RowBuffer copy = new RowBuffer(context, representations);
        RetainedOutputs.copyRows(source, copy).produce(pool::borrowConsumer);
        RetainedOutputs.OUTPUTS.add(
            new RetainedOutputs.Output(key, descriptor.queryId(), slices, copy));
      } else if (options.stragglerAvoidance() == StragglerAvoidance.REPEAT) {
        runRevocableRound(source, pool);
      } else {
        source.produce(pool::borrowConsumer);
      }
    }

    /** Holds the rows back until the round ends or has too many, and then claims the attempt. */
    private void runRevocableRound(RowSource source, ConsumerPool pool) {
      try (RowBuffer heldRows = new RowBuffer(context, representations)) {
        source.produce(
            () ->
                new ForwardingConsumer(pool.borrowConsumer()) {
                  private final BatchConsumer writer = heldRows.createWriter();

                  @Override
                  public void accept(RowBatch batch) {
                    if (heldRows.getRowCount() < MAX_HELD_ROW_COUNT) {
                      writer.accept(batch);
                    } else if (queue.commitRound()) {
                      downstream.accept(batch);
                    }
                  }

                  @Override
                  public void finish() {
                    writer.finish();
                    downstream.finish();
                  }

                  @Override
                  public boolean isSatisfied() {
                    return queue.isRoundLost() || downstream.isSatisfied();
                  }
                });
        if (queue.commitRound()) {
          heldRows.produce(pool::borrowConsumer);
        }
      }
    }

    private void repeatRound(Victim victim, SliceSet slices, ConsumerPool pool) {
      statistics.addCount(Counter.REPEATED_SLICES, slices.sliceIds().size());
      try (RowBuffer result =
          RowBuffer.materialize(context, representations, rows.readSlices(slices))) {
        CompletableFuture<StealResponse> decision =
            rpc.sendRequest(
                victim.nodeId(),
                TaskMessages.COMMIT,
                queue.createRequest(descriptor.queryId(), stageId, victim.fragmentId(), 0),
                REQUEST_TIMEOUT);
        context.awaitPeer(decision);
        if (!decision.join().sliceIds().isEmpty()) {
          statistics.addCount(Counter.COUNTED_REPEATS, slices.sliceIds().size());
          result.produce(pool::borrowConsumer);
        }
      }
    }

    /** Asks each victim once, and returns whether any has granted a slice. */
    boolean stealWhileIdle(Duration viewTimeout) {
      for (Victim victim : victims) {
        context.awaitPeer(
            openView(victim).copy().orTimeout(viewTimeout.toNanos(), TimeUnit.NANOSECONDS));
      }
      sendRequests();
      return collectResponses(true);
    }

    /** A copy that lags or fails to open steals nothing, so it cannot delay or fail the query. */
    private void sendRequests() {
      for (Victim victim : victims) {
        if (!responses.containsKey(victim) && openView(victim).state() == Future.State.SUCCESS) {
          StealRequest request =
              queue.createRequest(
                  descriptor.queryId(), stageId, victim.fragmentId(), clock.getNanos());
          responses.put(
              victim,
              rpc.sendRequest(victim.nodeId(), TaskMessages.STEAL, request, REQUEST_TIMEOUT));
        }
      }
    }

    /** Queues the slices of the responses, and returns whether there were any. */
    private boolean collectResponses(boolean waitsForAll) {
      int stolenCount = 0;
      for (Victim victim : List.copyOf(victims)) {
        CompletableFuture<StealResponse> future = responses.get(victim);
        if (future != null && (waitsForAll || future.isDone())) {
          context.awaitPeer(future);
          if (future.isCompletedExceptionally()) {
            throw DatabaseException.fromThrowable(future.exceptionNow());
          }
          StealResponse response = future.resultNow();
          responses.remove(victim);
          if (response.isRepeat()) {
            repeats.put(victim, new SliceSet(Set.copyOf(response.sliceIds())));
          } else {
            queue.addStolenSlices(response.sliceIds());
            stolenCount += response.sliceIds().size();
          }
          if (response.isExhausted()) {
            victims.remove(victim);
          }
        }
      }
      statistics.addCount(Counter.STOLEN_SLICES, stolenCount);
      return stolenCount > 0;
    }

    private CompletableFuture<ReadView> openView(Victim victim) {
      return views.openView(victim.fragmentId(), context.getThreads());
    }
  }
}
