package io.lepanto.dataflow.task;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Clock;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.Partitioning;
import io.lepanto.dataflow.QueryOptions.StragglerAvoidance;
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
import io.lepanto.operator.RowSource;
import io.lepanto.rpc.Rpc;
import io.lepanto.storage.ReadView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private int nextStageId;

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
    return queue.grantSlices(request, clock.getNanos());
  }

  SliceSet getOwnSlices() {
    return ownSlices;
  }

  /** Returns the lazily evaluated rows of the slices that this node will run. It is collective. */
  RowSource scheduleStage(SlicedRows rows, Exchange exchange) {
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

    private final Map<Victim, CompletableFuture<StealResponse>> responses = new HashMap<>();

    Stage(int stageId, SlicedRows rows) {
      this.stageId = stageId;
      this.rows = rows;
      queue = getQueue(stageId);
      isDivided = rows.isLarge() || isForced;
      victims = isDivided ? listVictims() : List.of();
    }

    @Override
    public void produce(Supplier<BatchConsumer> consumers) {
      ConsumerPool pool = new ConsumerPool(consumers);
      long startNanos = clock.getNanos();
      while (!pool.isSatisfied()) {
        collectResponses(false);
        boolean maySteal = clock.getNanos() - startNanos >= MIN_STAGE_NANOS;
        SliceSet slices = queue.startRound(isDivided, clock.getNanos());
        if (slices != null) {
          if (maySteal) {
            sendRequests();
          }
          rows.readSlices(slices).produce(pool::borrowConsumer);
        } else if (!collectResponses(true) && !(maySteal && stealWhileIdle(VIEW_TIMEOUT))) {
          break;
        }
      }
      queue.discardSlices();
      pool.finishConsumers(context);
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
          queue.addStolenSlices(response.sliceIds());
          stolenCount += response.sliceIds().size();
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
