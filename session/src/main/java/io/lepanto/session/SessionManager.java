package io.lepanto.session;

import io.lepanto.catalog.AdvisoryLocks;
import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.CatalogWriter;
import io.lepanto.catalog.CopySelector;
import io.lepanto.catalog.TemporarySchemas;
import io.lepanto.catalog.audit.AuditCategory;
import io.lepanto.catalog.audit.AuditRecord;
import io.lepanto.catalog.audit.AuditSink;
import io.lepanto.catalog.monitor.ClusterMonitor;
import io.lepanto.catalog.monitor.SessionStatus;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.dataflow.scheduler.QueryCoordinator;
import io.lepanto.keyed.KeyedExecutor;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import io.lepanto.session.backup.BackupService;
import io.lepanto.session.response.CancelKey;
import io.lepanto.sql.optimizer.StatisticsProvider;
import io.lepanto.transaction.TransactionManager;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The sessions of a node, and what they share. Methods must be called on the event loop, except for
 * the getters. It refuses sessions until {@link #startServing}.
 */
public final class SessionManager {
  public static final String USER_NAME = SessionRole.ADMINISTRATOR.name();
  static final String DATABASE_NAME = "lepanto";

  private static final RequestType<CancelKey, CancelKey> CANCEL =
      new RequestType<>("session.cancel", CancelKey.class, CancelKey.class, TrafficClass.COMMIT);
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(2);
  private static final int SESSION_INDEX_MASK = (1 << SessionStatus.SESSION_INDEX_BITS) - 1;

  /** What the sessions of one node may use. */
  public record Limits(int maxSessionCount, long planCacheBytes) {}

  /** The services behind the statements of operators. */
  public record Administration(BackupService backup, ClusterMonitor monitor, AuditSink audit) {}

  private final SessionServices services;
  private final Rpc rpc;
  private final int maxSessionCount;
  private final SessionSlots slots;
  private final NavigableMap<Integer, Session> sessionsByProcessId = new ConcurrentSkipListMap<>();
  private final SecureRandom random = new SecureRandom();
  private int lastSessionIndex;
  private volatile boolean isServing;

  /** Registers the request handlers of sessions and of the catalog with {@code rpc}. */
  public SessionManager(
      NodeEnvironment environment,
      Rpc rpc,
      TransactionManager transactions,
      CopySelector copies,
      QueryCoordinator coordinator,
      StatisticsProvider statistics,
      Administration administration,
      Limits limits) {
    this.rpc = rpc;
    maxSessionCount = Math.min(limits.maxSessionCount(), SESSION_INDEX_MASK);
    slots = new SessionSlots(maxSessionCount);
    SessionMetrics metrics = new SessionMetrics();
    CatalogCache catalogCache = new CatalogCache(environment, rpc, transactions, copies);
    CatalogWriter catalogWriter = new CatalogWriter(transactions, copies, environment.nodeCount());
    services =
        new SessionServices(
            environment,
            transactions,
            catalogCache,
            catalogWriter,
            new FenceCollector(
                environment,
                rpc,
                transactions,
                catalogWriter,
                sessionsByProcessId.values(),
                FenceCollector.DEFAULT_DELAY),
            coordinator.getSequences(),
            new TemporarySchemas(environment, transactions, copies),
            new AdvisoryLocks(environment, rpc, transactions),
            new StatementCompiler(
                environment,
                catalogCache,
                statistics,
                metrics,
                coordinator.getHeapBudget(),
                limits.planCacheBytes()),
            new KeyedExecutor(
                transactions, copies::selectFragment, environment.clock(), environment.nodeCount()),
            coordinator,
            administration.backup(),
            administration.monitor(),
            administration.audit(),
            metrics,
            new OverloadRefusal(environment.nodeId(), metrics));
    rpc.registerRequestHandler(
        CANCEL,
        (_, key) -> {
          cancelLocalStatement(key);
          return CompletableFuture.completedFuture(key);
        });
  }

  public void startServing() {
    isServing = true;
    services.fenceCollector().scheduleCollection();
    services.temporarySchemas().dropAbandonedSchemas();
  }

  /**
   * Refuses new sessions, and ends each open one with 57P01 between two transactions. The future
   * completes once all have ended, or after {@code timeout}.
   */
  public CompletableFuture<Void> drainSessions(Duration timeout) {
    isServing = false;
    return new SessionDrain(
            services.environment(), sessionsByProcessId.values(), createTermination(), timeout)
        .startDrain();
  }

  /** Refuses new sessions, and ends the open ones with 57P01. */
  public void stopServing() {
    isServing = false;
    DatabaseException reason = createTermination();
    List.copyOf(sessionsByProcessId.values()).forEach(session -> session.terminateSession(reason));
  }

  public boolean isServing() {
    return isServing;
  }

  public int getSessionCount() {
    return sessionsByProcessId.size();
  }

  public int getMaxSessionCount() {
    return maxSessionCount;
  }

  public CatalogCache getCatalogCache() {
    return services.catalogCache();
  }

  public AuditSink getAudit() {
    return services.audit();
  }

  /** Logs a login that was refused with {@code error}. Any thread. */
  public void logFailedLogin(String userName, String address, DatabaseException error) {
    getAudit()
        .addEvent(
            AuditCategory.LOGIN,
            userName,
            address,
            "login",
            AuditRecord.formatFailure(error.getSqlState()));
  }

  public SessionMetrics getMetrics() {
    return services.metrics();
  }

  /**
   * Opens a session for an authenticated client, and sends it its settings and ReadyForQuery.
   *
   * @throws DatabaseException if the node refuses the session
   */
  public Session openSession(StartupParameters parameters, ClientConnection connection) {
    if (!isServing) {
      throw new DatabaseException(
          SqlState.CANNOT_CONNECT_NOW,
          "node %d is starting up or shutting down".formatted(services.environment().nodeId()));
    }
    SessionRole role = parameters.getSettings().getRole();
    try {
      slots.acquireSlot(role);
    } catch (DatabaseException refusal) {
      logFailedLogin(role.name(), connection.getClientAddress(), refusal);
      throw refusal;
    }
    int processId = allocateProcessId();
    Session session =
        new Session(
            services,
            new CancelKey(processId, random.nextInt()),
            parameters.getSettings(),
            connection,
            () -> {
              sessionsByProcessId.remove(processId);
              slots.releaseSlot(role);
            });
    sessionsByProcessId.put(processId, session);
    services.metrics().countEvent(SessionMetrics.Event.SESSIONS_OPENED);
    session.announceSession();
    return session;
  }

  /**
   * Cancels the running statement of the session with {@code key}, on whichever node that is. The
   * future completes once that node has the request, and says nothing about its effect.
   */
  public CompletableFuture<?> cancelStatement(CancelKey key) {
    return key.getNodeId() < services.environment().nodeCount()
        ? rpc.sendRequest(key.getNodeId(), CANCEL, key, CANCEL_TIMEOUT)
        : Session.DONE;
  }

  /** Describes the first {@code maxCount} sessions from {@code firstProcessId} on. Any thread. */
  public List<SessionStatus> listSessions(int firstProcessId, int maxCount) {
    return sessionsByProcessId.tailMap(firstProcessId).values().stream()
        .limit(maxCount)
        .map(Session::describeSession)
        .toList();
  }

  /** Cancels the statement of a local session, or ends it. Returns whether the session exists. */
  public boolean signalSession(int processId, boolean terminates) {
    Session session = sessionsByProcessId.get(processId);
    if (session != null && terminates) {
      session.terminateSession(createTermination());
    } else if (session != null) {
      session.cancelStatement(Worker.createCancellation());
    }
    return session != null;
  }

  private static DatabaseException createTermination() {
    return new DatabaseException(
        SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
  }

  private void cancelLocalStatement(CancelKey key) {
    Session session = sessionsByProcessId.get(key.processId());
    if (session != null && session.getCancelKey().equals(key)) {
      session.cancelStatement(Worker.createCancellation());
    }
  }

  private int allocateProcessId() {
    int nodeBits = services.environment().nodeId() << SessionStatus.SESSION_INDEX_BITS;
    do {
      lastSessionIndex = lastSessionIndex % SESSION_INDEX_MASK + 1;
    } while (sessionsByProcessId.containsKey(nodeBits | lastSessionIndex));
    return nodeBits | lastSessionIndex;
  }
}
