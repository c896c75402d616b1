package io.lepanto.transaction.protocol;

import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.FragmentPlacement;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.RelayGroups;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.protocol.Messages.FragmentRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the current primary of their fragment, waiting out failovers. Confined to the
 * event loop.
 *
 * <p>A request fails with 57P03 at once if the fragment cannot have a primary, and otherwise when
 * none has accepted it for {@link #FAILOVER_TIMEOUT}. After that, requests for the fragment get one
 * attempt each until the placement changes.
 *
 * <p>The first attempts of a large {@link #sendRound round} travel through {@link RequestRelay}s.
 * Each relay is the primary of one of the round's fragments, so the round depends on no further
 * node.
 */
public final class PrimaryRouter {
  /** The limit for a request that may wait for a lock or a decision. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  /**
   * The limit for a request that waits for no lock. Its answer can be lost unnoticed, on a
   * connection to this node's previous run.
   */
  public static final Duration RESEND_TIMEOUT = Duration.ofSeconds(2);

  /** The interval at which a replica repeats a request that has failed with 57P03. */
  public static final Duration OUTAGE_RETRY_DELAY = Duration.ofMillis(200);

  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  /** A deposed primary that is running refuses a request, which spares it an unknown outcome. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofMillis(20);

  private static final int NO_NODE = -1;

  private enum Delivery {
    AT_MOST_ONCE,
    IDEMPOTENT,
    /** One attempt on behalf of another node, which handles any failure. */
    FORWARDED
  }

  private final int localNodeId;
  private final int maxDirectCount;
  private final RequestRelay relay;
  private final Rpc rpc;
  private final Scheduler scheduler;
  private final Set<Call<?, ?>> sentCalls = new LinkedHashSet<>();
  private final List<Call<?, ?>> waitingCalls = new ArrayList<>();
  private final BitSet timedOutFragmentIds = new BitSet();
  private @Nullable PlacementMap placementMap;
  private @Nullable Placement placement;

  private EventLoop.@Nullable Timer retryTimer;

  /** The calls of the round that is being collected, if any. */
  private @Nullable List<Call<?, ?>> roundCalls;

  /** Selects each group's relay. It changes after a loss, which may be due to the relay's links. */
  private int relayOffset;

  /** Creates a router that relays the rounds of more than {@code maxDirectCount} requests. */
  public PrimaryRouter(
      NodeEnvironment environment, Rpc rpc, HybridLogicalClock clock, int maxDirectCount) {
    this.rpc = rpc;
    this.maxDirectCount = maxDirectCount;
    localNodeId = environment.nodeId();
    scheduler = new Scheduler(environment);
    relay = new RequestRelay(environment, rpc, clock, this::forwardRequest);
  }

  /** Starts to follow {@code placementMap}. Requests wait until then. */
  public void start(PlacementMap placementMap) {
    this.placementMap = placementMap;
    placementMap.addListener(this::onPlacementChange);
    placement = placementMap.getPlacement();
    relay.start();
  }

  /**
   * Runs {@code sender}, and sends the requests that it makes together. If they are many, a later
   * request may overtake them.
   */
  public void sendRound(Runnable sender) {
    List<Call<?, ?>> outerCalls = roundCalls;
    List<Call<?, ?>> calls = new ArrayList<>();
    roundCalls = calls;
    try {
      sender.run();
    } finally {
      roundCalls = outerCalls;
      if (calls.size() <= maxDirectCount) {
        calls.forEach(Call::send);
      } else {
        relayRound(calls);
      }
    }
  }

  /**
   * Delivers {@code request} at most once. It has had no effect if the future fails with 57P03, and
   * {@link TransactionErrors#isOutcomeUnknown} tells whether it may have had one.
   */
  public <Q extends FragmentRequest, R> CompletableFuture<R> sendOnce(
      RequestType<Q, R> type, Q request, Duration timeout) {
    return new Call<>(type, request, timeout, Delivery.AT_MOST_ONCE).start();
  }

  /** Delivers {@code request} again whenever its answer may have been lost. */
  public <Q extends FragmentRequest, R> CompletableFuture<R> sendIdempotent(
      RequestType<Q, R> type, Q request) {
    return sendIdempotent(type, request, REQUEST_TIMEOUT);
  }

  /** Also delivers {@code request} again when it has been unanswered for {@code timeout}. */
  public <Q extends FragmentRequest, R> CompletableFuture<R> sendIdempotent(
      RequestType<Q, R> type, Q request, Duration timeout) {
    return new Call<>(type, request, timeout, Delivery.IDEMPOTENT).start();
  }

  /** Returns false if {@code fragmentId} is known to be unavailable until a node returns. */
  public boolean canHavePrimary(int fragmentId) {
    return placement == null || placement.fragments().get(fragmentId).canHavePrimary();
  }

  /** See {@link PlacementMap#isSilent}. */
  public boolean isSilent(int nodeId, Duration threshold) {
    return Objects.requireNonNull(placementMap).isSilent(nodeId, threshold);
  }

  /** Returns the 57P03 error that names {@code fragmentId} and its nodes. */
  public DatabaseException createUnavailableError(int fragmentId) {
    return Objects.requireNonNull(placement).createUnavailableError(fragmentId);
  }

  /** Returns the latest known backup of {@code fragmentId}. */
  public int getBackupNodeId(int fragmentId) {
    return Objects.requireNonNull(placement).fragments().get(fragmentId).backupNodeId();
  }

  private <Q extends FragmentRequest, R> CompletableFuture<R> forwardRequest(
      RequestType<Q, R> type, Q request, Duration timeout) {
    return new Call<>(type, request, timeout, Delivery.FORWARDED).start();
  }

  private void relayRound(List<Call<?, ?>> calls) {
    Map<Boolean, List<Call<?, ?>>> callsByIsLocal =
        calls.stream()
            .sorted(Comparator.comparingInt(call -> call.request.fragmentId()))
            .collect(Collectors.partitioningBy(call -> call.findReachablePrimary() == localNodeId));
    RelayGroups.divideDestinations(callsByIsLocal.getOrDefault(false, List.of()))
        .forEach(this::relayCalls);
    callsByIsLocal.getOrDefault(true, List.of()).forEach(Call::send);
  }

  private void relayCalls(List<Call<?, ?>> group) {
    List<Call<?, ?>> calls = new ArrayList<>();
    List<RequestRelay.Request> requests = new ArrayList<>();
    Duration timeout = Duration.ZERO;
    for (int index = 0; index < group.size(); index++) {
      Call<?, ?> call = group.get(Math.floorMod(index + relayOffset, group.size()));
      RequestRelay.Request request = call.encodeForRelay();
      if (request == null) {
        call.send();
      } else {
        calls.add(call);
        requests.add(request);
        timeout = timeout.compareTo(call.timeout) < 0 ? call.timeout : timeout;
      }
    }
    if (calls.size() <= 1) {
      calls.forEach(Call::send);
      return;
    }
    int relayFragmentId = calls.getFirst().request.fragmentId();
    int relayNodeId = calls.getFirst().findReachablePrimary();
    List<CompletableFuture<byte[]>> answers = relay.sendBatch(relayNodeId, requests, timeout);
    for (int index = 0; index < calls.size(); index++) {
      calls.get(index).awaitRelayed(relayNodeId, relayFragmentId, answers.get(index));
    }
  }

  private void onPlacementChange(Placement newPlacement) {
    placement = newPlacement;

    timedOutFragmentIds.clear();
    abandonMisroutedCalls();
    scheduler.schedule(REFUSAL_TIMEOUT, this::abandonMisroutedCalls);
    sendWaitingCalls();
  }

  private void abandonMisroutedCalls() {
    Placement current = Objects.requireNonNull(placement);
    for (Call<?, ?> call : List.copyOf(sentCalls)) {
      call.abandonIfMisrouted(current);
    }
  }

  private void addWaitingCall(Call<?, ?> call) {
    waitingCalls.add(call);
    if (retryTimer == null) {
      retryTimer = scheduler.schedule(RETRY_DELAY, this::sendWaitingCalls);
    }
  }

  private void sendWaitingCalls() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
    List<Call<?, ?>> calls = List.copyOf(waitingCalls);
    waitingCalls.clear();
    calls.forEach(Call::send);
  }

  private final class Call<Q extends FragmentRequest, R> {
    private final RequestType<Q, R> type;
    private final Q request;
    private final Duration timeout;
    private final Delivery delivery;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private @Nullable CompletableFuture<R> response;
    private int destinationNodeId = NO_NODE;

    /** The fragment whose primary the destination is. For a relay, it is not the request's. */
    private int destinationFragmentId;

    private long sentNanos;
    private boolean hasFailed;
    private long firstFailureNanos;

    Call(RequestType<Q, R> type, Q request, Duration timeout, Delivery delivery) {
      this.type = type;
      this.request = request;
      this.timeout = timeout;
      this.delivery = delivery;
    }

    CompletableFuture<R> start() {
      if (roundCalls == null) {
        send();
      } else {
        roundCalls.add(this);
      }
      return result;
    }

    RequestRelay.@Nullable Request encodeForRelay() {
      return findReachablePrimary() == NO_NODE ? null : RequestRelay.encodeRequest(type, request);
    }

    void awaitRelayed(int relayNodeId, int relayFragmentId, CompletableFuture<byte[]> answer) {
      int nextOffset = relayOffset + 1;
      awaitResponse(
          relayNodeId,
          relayFragmentId,
          answer.handle(
              (body, failure) -> {
                if (failure == null) {
                  return RecordCodec.of(type.responseClass()).decode(body);
                }
                DatabaseException error = DatabaseException.fromThrowable(failure);
                if (TransactionErrors.isOutcomeUnknown(error)) {
                  relayOffset = Math.max(relayOffset, nextOffset);
                }
                throw error;
              }));
    }

    int findReachablePrimary() {
      Placement current = placement;
      int fragmentId = request.fragmentId();
      return current != null
              && isReachable(current, fragmentId, current.getPrimaryNodeId(fragmentId))
          ? current.getPrimaryNodeId(fragmentId)
          : NO_NODE;
    }

    private void send() {
      int nodeId = findReachablePrimary();
      if (nodeId != NO_NODE) {
        awaitResponse(
            nodeId, request.fragmentId(), rpc.sendImmutableRequest(nodeId, type, request, timeout));
      } else if (delivery == Delivery.FORWARDED) {
        result.completeExceptionally(createUnavailableError(request.fragmentId()));
      } else {
        retryLater();
      }
    }

    private void awaitResponse(int nodeId, int fragmentId, CompletableFuture<R> sent) {
      destinationNodeId = nodeId;
      destinationFragmentId = fragmentId;
      response = sent;
      sentNanos = scheduler.getNanos();
      sentCalls.add(this);
      scheduler.addCallbacks(
          sent,
          value -> {
            if (takeResponse(sent)) {
              timedOutFragmentIds.clear(request.fragmentId());
              result.complete(value);
            }
          },
          error -> {
            if (takeResponse(sent)) {
              onFailure(error);
            }
          });
    }

    /** An unresponsive node is awaited only while a failover could replace it. */
    private static boolean isReachable(Placement current, int fragmentId, int nodeId) {
      return current.fragments().get(fragmentId).canHavePrimary()
          ? current.isNodeLive(nodeId)
          : current.isNodeResponsive(nodeId);
    }

    /** Ends the wait for {@code sent}, or returns false if it has been abandoned. */
    @SuppressWarnings("ReferenceEquality") // Each transmission has its own future.
    private boolean takeResponse(CompletableFuture<R> sent) {
      if (sent != response) {
        return false;
      }
      response = null;
      sentCalls.remove(this);
      return true;
    }

    void abandonIfMisrouted(Placement current) {
      CompletableFuture<R> sent = response;
      FragmentPlacement fragment = current.fragments().get(destinationFragmentId);
      boolean isDeposed =
          fragment.primaryNodeId() != destinationNodeId
              && fragment.backupNodeId() != destinationNodeId;
      boolean isMisrouted =
          !isReachable(current, destinationFragmentId, destinationNodeId)
              || (isDeposed && scheduler.hasElapsed(sentNanos, REFUSAL_TIMEOUT));
      if (isMisrouted && sent != null && takeResponse(sent)) {
        sent.cancel(false);
        onFailure(
            new DatabaseException(
                SqlState.CONNECTION_FAILURE,
                "lost contact with node %d, the primary of fragment %d"
                    .formatted(destinationNodeId, destinationFragmentId)));
      }
    }

    private void onFailure(DatabaseException error) {
      if (delivery == Delivery.FORWARDED) {
        result.completeExceptionally(error);
        return;
      }
      // A primary that has met a damaged file hands its role to the other copy.
      if (error.getSqlState() == SqlState.CANNOT_CONNECT_NOW
          || error.getSqlState() == SqlState.DATA_CORRUPTED
          || (delivery == Delivery.IDEMPOTENT && TransactionErrors.isOutcomeUnknown(error))) {
        retryLater();
      } else {
        result.completeExceptionally(TransactionErrors.translateRefusal(error));
      }
    }

    private void retryLater() {
      if (!hasFailed) {
        hasFailed = true;
        firstFailureNanos = scheduler.getNanos();
      }
      Placement current = placement;
      int fragmentId = request.fragmentId();
      if (scheduler.hasElapsed(firstFailureNanos, FAILOVER_TIMEOUT)) {
        timedOutFragmentIds.set(fragmentId);
      }
      if (current != null
          && (current.getReaderNodeIds(fragmentId).isEmpty()
              || timedOutFragmentIds.get(fragmentId))) {
        result.completeExceptionally(current.createUnavailableError(fragmentId));
      } else {
        addWaitingCall(this);
      }
    }
  }
}
