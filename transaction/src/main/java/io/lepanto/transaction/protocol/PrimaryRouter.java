package io.lepanto.transaction.protocol;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import io.lepanto.replication.FragmentPlacement;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.protocol.Messages.FragmentRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the current primary of their fragment, waiting out failovers. Confined to the
 * event loop.
 *
 * <p>A request fails with 57P03 at once if the fragment cannot have a primary, and otherwise when
 * none has accepted it for {@link #FAILOVER_TIMEOUT}. After that, requests for the fragment get one
 * attempt each until the placement changes.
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

  private final Rpc rpc;
  private final Scheduler scheduler;
  private final Set<Call<?, ?>> sentCalls = new LinkedHashSet<>();
  private final List<Call<?, ?>> waitingCalls = new ArrayList<>();
  private final BitSet timedOutFragmentIds = new BitSet();
  private @Nullable Placement placement;

  private EventLoop.@Nullable Timer retryTimer;

  public PrimaryRouter(Rpc rpc, Scheduler scheduler) {
    this.rpc = rpc;
    this.scheduler = scheduler;
  }

  /** Starts to follow {@code placementMap}. Requests wait until then. */
  public void start(PlacementMap placementMap) {
    placementMap.addListener(this::onPlacementChange);
    placement = placementMap.getPlacement();
  }

  /**
   * Delivers {@code request} at most once. It has had no effect if the future fails with 57P03, and
   * {@link TransactionErrors#isOutcomeUnknown} tells whether it may have had one.
   */
  public <Q extends FragmentRequest, R> CompletableFuture<R> sendOnce(
      RequestType<Q, R> type, Q request, Duration timeout) {
    return new Call<>(type, request, timeout, false).start();
  }

  /** Delivers {@code request} again whenever its answer may have been lost. */
  public <Q extends FragmentRequest, R> CompletableFuture<R> sendIdempotent(
      RequestType<Q, R> type, Q request) {
    return sendIdempotent(type, request, REQUEST_TIMEOUT);
  }

  /** Also delivers {@code request} again when it has been unanswered for {@code timeout}. */
  public <Q extends FragmentRequest, R> CompletableFuture<R> sendIdempotent(
      RequestType<Q, R> type, Q request, Duration timeout) {
    return new Call<>(type, request, timeout, true).start();
  }

  /** Returns false if {@code fragmentId} is known to be unavailable until a node returns. */
  public boolean canHavePrimary(int fragmentId) {
    return placement == null || placement.fragments().get(fragmentId).canHavePrimary();
  }

  /** Returns the 57P03 error that names {@code fragmentId} and its nodes. */
  public DatabaseException createUnavailableError(int fragmentId) {
    return Objects.requireNonNull(placement).createUnavailableError(fragmentId);
  }

  /** Returns the latest known backup of {@code fragmentId}. */
  public int getBackupNodeId(int fragmentId) {
    return Objects.requireNonNull(placement).fragments().get(fragmentId).backupNodeId();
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
    private final boolean isIdempotent;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private @Nullable CompletableFuture<R> response;
    private int destinationNodeId = NO_NODE;
    private long sentNanos;
    private boolean hasFailed;
    private long firstFailureNanos;

    Call(RequestType<Q, R> type, Q request, Duration timeout, boolean isIdempotent) {
      this.type = type;
      this.request = request;
      this.timeout = timeout;
      this.isIdempotent = isIdempotent;
    }

    CompletableFuture<R> start() {
      send();
      return result;
    }

    private void send() {
      Placement current = placement;
      if (current == null
          || !isReachable(current, current.getPrimaryNodeId(request.fragmentId()))) {
        retryLater();
        return;
      }
      destinationNodeId = current.getPrimaryNodeId(request.fragmentId());
      CompletableFuture<R> sent = rpc.sendRequest(destinationNodeId, type, request, timeout);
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
    private boolean isReachable(Placement current, int nodeId) {
      return current.fragments().get(request.fragmentId()).canHavePrimary()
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
      FragmentPlacement fragment = current.fragments().get(request.fragmentId());
      boolean isDeposed =
          fragment.primaryNodeId() != destinationNodeId
              && fragment.backupNodeId() != destinationNodeId;
      boolean isMisrouted =
          !isReachable(current, destinationNodeId)
              || (isDeposed && scheduler.hasElapsed(sentNanos, REFUSAL_TIMEOUT));
      if (isMisrouted && sent != null && takeResponse(sent)) {
        sent.cancel(false);
        onFailure(
            new DatabaseException(
                SqlState.CONNECTION_FAILURE,
                "lost contact with node %d, the primary of fragment %d"
                    .formatted(destinationNodeId, request.fragmentId())));
      }
    }

    private void onFailure(DatabaseException error) {
      // A primary that has met a damaged file hands its role to the other copy.
      if (error.getSqlState() == SqlState.CANNOT_CONNECT_NOW
          || error.getSqlState() == SqlState.DATA_CORRUPTED
          || (isIdempotent && TransactionErrors.isOutcomeUnknown(error))) {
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
