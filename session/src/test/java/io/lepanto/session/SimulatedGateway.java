package io.lepanto.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.CatalogWriter;
import io.lepanto.catalog.CopySelector;
import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.catalog.TemporarySchemas;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.keyed.KeyedExecutor;
import io.lepanto.replication.ReplicationService;
import io.lepanto.session.response.CancelKey;
import io.lepanto.session.setting.Settings;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.parser.Parser;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.replica.TransactionCluster;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The production services of sessions in one simulated process. Workers are real threads, so the
 * simulation has no dataflow, and stands still while each {@link SimulatedSql} is planned once.
 */
final class SimulatedGateway {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Shorter than the delays of the requests that a fence must stop. */
  private static final Duration FENCE_COLLECTION_DELAY = Duration.ofMillis(20);

  private final List<Session> sessions = new ArrayList<>();
  private final ReplicationService replication;
  private final SessionServices services;

  @SuppressWarnings("NullAway") // Keyed statements use no dataflow, backup or monitor.
  SimulatedGateway(TransactionCluster.Process process) {
    replication = process.replication();
    NodeEnvironment environment = process.environment();
    TransactionManager transactions = process.service().getTransactionManager();
    CopySelector copies = new CopySelector(replication.getPlacementMap(), environment.nodeId());
    CatalogCache catalog = new CatalogCache(environment, process.rpc(), transactions, copies);
    SessionMetrics metrics = new SessionMetrics();
    CatalogWriter catalogWriter = new CatalogWriter(transactions, copies, environment.nodeCount());
    services =
        new SessionServices(
            environment,
            transactions,
            catalog,
            catalogWriter,
            new FenceCollector(
                environment,
                process.rpc(),
                transactions,
                catalogWriter,
                sessions,
                FENCE_COLLECTION_DELAY),
            new SequenceAllocator(environment, transactions),
            new TemporarySchemas(environment, transactions, copies),
            null,
            new StatementCompiler(
                createPlanningEnvironment(environment),
                catalog,
                _ -> null,
                metrics,
                new HeapBudget(1 << 30),
                1 << 24),
            new KeyedExecutor(
                transactions, copies::selectFragment, environment.clock(), environment.nodeCount()),
            null,
            null,
            null,
            (_, _, _) -> {},
            metrics,
            new OverloadRefusal(environment.nodeId(), metrics));
  }

  Session openSession(Settings settings, ClientConnection connection) {
    AtomicReference<@Nullable Session> opened = new AtomicReference<>();
    Session session =
        new Session(
            services,
            new CancelKey(1, 1),
            settings,
            connection,
            () -> sessions.remove(opened.get()));
    opened.set(session);
    sessions.add(session);
    return session;
  }

  SessionServices getServices() {
    return services;
  }

  /** Returns whether it belongs to the latest process of its node. */
  boolean isCurrent(TransactionCluster cluster) {
    return replication.equals(cluster.getProcess(services.environment().nodeId()).replication());
  }

  /** Runs the simulation until the tables of {@link SimulatedSql#SCHEMA} exist. */
  void createTables(TransactionCluster cluster) {
    Transaction transaction = services.transactions().beginTransaction();
    Transaction synchronous =
        createProxy(
            Transaction.class,
            (_, method, arguments) -> {
              Object result = method.invoke(transaction, arguments);
              if (result instanceof CompletableFuture<?> future) {
                cluster.awaitResult(future);
              }
              return result;
            });
    AtomicLong lastId = new AtomicLong(20_000);
    CatalogSnapshot catalog = CatalogSnapshot.EMPTY;
    for (Statement statement : Parser.parseStatements(SimulatedSql.SCHEMA)) {
      AnalyzedDefinition definition =
          services
              .compiler()
              .getAnalyzer()
              .analyzeDefinition((DefinitionStatement) statement, catalog, lastId::incrementAndGet);
      services.catalogWriter().beginDefinition(synchronous, definition);
      catalog = catalog.applyChanges(definition.changes());
    }
    cluster.awaitResult(transaction.commit());
  }

  /** Waits until the node is ready, as a server does, and has loaded the catalog. */
  void startServing(Runnable onServing) {
    if (replication.isReady() && services.catalogCache().findCatalog() != null) {
      planStatements();
      services.fenceCollector().scheduleCollection();
      onServing.run();
    } else {
      services.environment().eventLoop().schedule(POLL_INTERVAL, () -> startServing(onServing));
    }
  }

  private void planStatements() {
    SessionTransaction transaction =
        new SessionTransaction(
            services.transactions(), Settings.createForRole(SessionRole.ADMINISTRATOR));
    for (SimulatedSql sql : SimulatedSql.values()) {
      ParsedStatement statement =
          services.compiler().parseText(sql.getText(), new int[0]).join().getFirst();
      if (statement.findDataStatement() != null) {
        assertThat(services.compiler().compileQuery(statement, transaction).join().keyed())
            .isNotNull();
      }
    }
  }

  /** Returns an environment in which a worker completes its own future. */
  private static NodeEnvironment createPlanningEnvironment(NodeEnvironment environment) {
    EventLoop directExecutor =
        createProxy(
            EventLoop.class,
            (_, _, arguments) -> {
              ((Runnable) arguments[0]).run();
              return null;
            });
    return new NodeEnvironment(
        environment.nodeId(),
        environment.nodeCount(),
        environment.clock(),
        directExecutor,
        environment.disk(),
        environment.network(),
        environment.logExecutor(),
        environment.backgroundExecutor(),
        environment.admission(),
        environment.random(),
        environment.fatalErrorHandler());
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
