package io.lepanto.session;

import io.lepanto.catalog.CatalogWriter;
import io.lepanto.catalog.SessionFence;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.protocol.PacedRequests;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the rows of the {@link SessionFence}s that this node has inserted. First every node ends
 * the fenced sessions and flushes its commits, so no request remains that a row would refuse. That
 * rests on the order of messages, and on no timeout. Confined to the event loop.
 */
final class FenceCollector {
  /** Lets the failure that caused a fence end, and collects its fences together. */
  static final Duration DEFAULT_DELAY = Duration.ofMinutes(5);

  record Fences(List<SessionFence> fences) {}

  private static final RequestType<Fences, Fences> END_SESSIONS =
      new RequestType<>("session.endFenced", Fences.class, Fences.class, TrafficClass.COMMIT);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final TransactionManager transactions;
  private final CatalogWriter catalog;
  private final Collection<Session> sessions;
  private final Duration delay;
  private boolean isScheduled;

  /** {@code sessions} is a view of the node's open sessions. */
  FenceCollector(
      NodeEnvironment environment,
      Rpc rpc,
      TransactionManager transactions,
      CatalogWriter catalog,
      Collection<Session> sessions,
      Duration delay) {
    this.environment = environment;
    this.rpc = rpc;
    this.transactions = transactions;
    this.catalog = catalog;
    this.sessions = sessions;
    this.delay = delay;
    rpc.registerRequestHandler(END_SESSIONS, (_, request) -> endSessions(request));
  }

  /** Schedules collections until one has deleted all rows. */
  void scheduleCollection() {
    if (!isScheduled) {
      isScheduled = true;
      environment.eventLoop().schedule(delay, this::runCollection);
    }
  }

  private void runCollection() {
    isScheduled = false;
    catalog
        .listFences(environment)
        .thenCompose(page -> deleteFences(page.fences()).thenApply(_ -> page.isComplete()))
        .whenComplete(
            (isComplete, failure) -> {
              if (failure != null || !isComplete) {
                environment.eventLoop().execute(this::scheduleCollection);
              }
            });
  }

  private CompletableFuture<Void> deleteFences(List<SessionFence> fences) {
    if (fences.isEmpty()) {
      return Session.DONE;
    }
    // A node may have to finish an earlier flush first.
    Duration timeout = TIMEOUT.plus(PacedRequests.getRoundTime(environment).multipliedBy(2));
    return PacedRequests.sendToAll(
            environment,
            nodeId -> rpc.sendRequest(nodeId, END_SESSIONS, new Fences(fences), timeout))
        .thenCompose(_ -> catalog.deleteFences(fences));
  }

  private CompletableFuture<Fences> endSessions(Fences request) {
    Set<SessionFence> fences = Set.copyOf(request.fences());
    DatabaseException reason =
        new DatabaseException(
            SqlState.ADMIN_SHUTDOWN,
            "terminating connection, because lepanto_fence was called with its lepanto.fence_token");
    for (Session session : List.copyOf(sessions)) {
      SessionFence fence = session.findFence();
      if (fence != null && fences.contains(fence)) {
        session.terminateSession(reason);
      }
    }
    return transactions.flushCommits().thenApply(_ -> new Fences(List.of()));
  }
}
