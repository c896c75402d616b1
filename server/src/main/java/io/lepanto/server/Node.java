package io.lepanto.server;

import io.lepanto.catalog.CatalogProcedures;
import io.lepanto.catalog.CatalogTable;
import io.lepanto.catalog.CopySelector;
import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.catalog.audit.AuditWriter;
import io.lepanto.catalog.monitor.ClusterMonitor;
import io.lepanto.common.codec.ClusterVersion;
import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.dataflow.LocalStatisticsProvider;
import io.lepanto.dataflow.scheduler.QueryCoordinator;
import io.lepanto.keyed.KeyedProcedures;
import io.lepanto.replication.ReplicationService;
import io.lepanto.rpc.NetworkRpc;
import io.lepanto.rpc.RelayGroups;
import io.lepanto.rpc.netty.NettyNetwork;
import io.lepanto.rpc.netty.NettyRuntime;
import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.console.ConsoleHandler;
import io.lepanto.server.monitor.LocalInspector;
import io.lepanto.server.monitor.NodeSampler;
import io.lepanto.server.pgwire.ClientRedirector;
import io.lepanto.server.pgwire.PgWireServer;
import io.lepanto.server.security.Authenticator;
import io.lepanto.session.SessionManager;
import io.lepanto.session.backup.BackupService;
import io.lepanto.storage.StorageConfiguration;
import io.lepanto.storage.engine.StorageEngine;
import io.lepanto.transaction.TransactionService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running node: creates every component, connects them, and closes them in reverse order.
 * Several nodes may share a JVM. Closing needs no flush, since all acknowledged data is durable.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(20);
  private static final long SESSION_SHUTDOWN_SECONDS = 2;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);

  private final NodeConfiguration configuration;
  private final @Nullable TlsContexts tls;
  private final NettyNetwork network;
  private final NodeEnvironment environment;
  private final ReplicationService replication;
  private final AuditWriter audit;
  private final SessionManager sessionManager;
  private final Deque<AutoCloseable> resources;
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private final CompletableFuture<Void> serving = new CompletableFuture<>();
  private final HeapBudget heapBudget;
  private volatile boolean isStopping;

  private Node(
      NodeConfiguration configuration,
      Consumer<Throwable> fatalErrorHandler,
      int maxDirectCount,
      Runnable beforeJoin,
      Deque<AutoCloseable> resources)
      throws IOException {
    this.configuration = configuration;
    this.resources = resources;
    int nodeId = configuration.nodeId();
    ResourceLimits limits = configuration.limits();
    MemoryBudget memory = MemoryBudget.divideMemory(limits.getMemoryBytes());
    Credentials credentials = Credentials.readCredentials(configuration);
    resources.push(
        DataDirectoryLock.acquireLock(
            configuration.dataDirectory(),
            nodeId,
            configuration.getNodeCount(),
            credentials.deriveClusterId()));

    tls = Credentials.readTlsContexts(configuration);
    NettyRuntime runtime = new NettyRuntime(nodeId, fatalErrorHandler);
    resources.push(runtime);
    network =
        new NettyNetwork(
            runtime,
            nodeId,
            configuration.rpcAddresses(),
            credentials.clusterSecret(),
            tls,
            limits.getNetworkBytesPerSecond());
    network.setMinimumTimeout(limits.getReplicationOptions().suspicionTimeout());
    LocalDisk disk = new LocalDisk(configuration.dataDirectory(), limits.getDiskBytesPerSecond());
    environment = runtime.createEnvironment(network, disk);
    NetworkRpc rpc = new NetworkRpc(environment);
    TransactionService transactions =
        new TransactionService(
            environment,
            rpc,
            new StorageEngine(
                environment,
                StorageConfiguration.createForMemory(
                    memory.storageBytes(), limits.getScanCacheBytes())),
            List.of(CatalogTable.SCHEMA),
            new CatalogProcedures(new KeyedProcedures()),
            maxDirectCount);
    replication =
        new ReplicationService(
            environment,
            rpc,
            limits.getReplicationOptions(),
            transactions.getStateMachineFactory());
    // The logs can be closed only after the threads that write them have stopped.
    resources.pop();
    resources.push(replication::close);
    resources.push(runtime);
    transactions.start(replication.getPlacementMap());
    QueryCoordinator coordinator =
        QueryCoordinator.start(
            environment,
            rpc,
            replication.getPlacementMap(),
            transactions.getFragmentAccess(),
            new SequenceAllocator(environment, transactions.getTransactionManager()),
            memory.createMemoryPool(),
            memory.driverCount(),
            limits.getExchangeCreditBytes());
    heapBudget = coordinator.getHeapBudget();
    ClusterMonitor monitor = new ClusterMonitor(environment, rpc, replication.getPlacementMap());
    audit = new AuditWriter(environment, rpc);
    resources.push(audit);
    sessionManager = createSessionManager(rpc, transactions, coordinator, monitor, memory);
    NodeSampler sampler =
        new NodeSampler(
            environment,
            sessionManager,
            replication,
            disk.getRateLimiter(),
            network.getSendLimiter());
    resources.push(sampler);
    monitor.registerHandlers(
        new LocalInspector(
            environment, sampler, sessionManager, coordinator, transactions.getInspector()));
    Authenticator authenticator =
        new Authenticator(
            credentials.password(), credentials.clusterSecret(), sessionManager.getCatalogCache());
    rpc.start();
    resources.push(network::stopListening);
    replication.start(beforeJoin);

    resources.push(
        new StatusServer(
            getListenAddress(configuration.httpPort()),
            tls,
            this::getStatus,
            NodeMetrics.createRegistry(
                sessionManager,
                coordinator,
                disk,
                network,
                replication,
                transactions,
                environment.admission()),
            new ConsoleHandler(
                nodeId,
                monitor::collectReport,
                (caller, processId) -> monitor.signalSession(caller, processId, false),
                authenticator),
            new OperatorHandler(replication, credentials.password()),
            audit));
    resources.push(this::stopSessions);
    resources.push(
        new PgWireServer(
            runtime,
            getListenAddress(configuration.clientPort()),
            tls,
            authenticator,
            sessionManager,
            new ClientRedirector(
                    environment.nodeId(), replication.getPlacementMap(), environment.clock())
                ::shouldRedirectClient,
            memory.messageBufferBytes()));
    environment.eventLoop().execute(this::serveWhenReady);
  }

  /**
   * Opens the node's ports and returns. {@link #getStatus} tells when it serves.
   *
   * @param fatalErrorHandler receives an error, such as a failed sync, after which the node must
   *     stop at once
   */
  public static Node startNode(
      NodeConfiguration configuration, Consumer<Throwable> fatalErrorHandler) throws IOException {
    return startNode(configuration, fatalErrorHandler, RelayGroups.MAX_DIRECT_COUNT, () -> {});
  }

  /**
   * Starts a node that relays the rounds of more than {@code maxDirectCount} requests.
   *
   * @param beforeJoin runs once the data is recovered, while no other node depends on this one
   */
  static Node startNode(
      NodeConfiguration configuration,
      Consumer<Throwable> fatalErrorHandler,
      int maxDirectCount,
      Runnable beforeJoin)
      throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new Node(configuration, fatalErrorHandler, maxDirectCount, beforeJoin, resources);
    } catch (IOException | RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  public NodeStatus getStatus() {
    return new NodeStatus(
        configuration.nodeId(),
        configuration.getNodeCount(),
        BuildVersion.CURRENT,
        ClusterVersion.getActive(),
        sessionManager.isServing(),
        NodeStatus.DiskSpace.measureDisk(environment.disk()),
        sessionManager.getSessionCount(),
        replication.getReplicaStatuses().stream().map(NodeStatus::describeReplica).toList());
  }

  @Override
  public synchronized void close() {
    closeResources(resources);
    closure.complete(null);
  }

  /** Lets open transactions finish, moves the node's roles to other nodes, and closes it. */
  void stopGracefully() {
    isStopping = true;
    LOGGER.info(
        "Node {} is stopping: sessionCount={}",
        configuration.nodeId(),
        sessionManager.getSessionCount());
    CompletableFuture.completedFuture(DRAIN_TIMEOUT)
        .thenComposeAsync(sessionManager::drainSessions, environment.eventLoop())
        .thenCompose(_ -> replication.handOverReplicas(HANDOVER_TIMEOUT))
        .orTimeout(DRAIN_TIMEOUT.plus(HANDOVER_TIMEOUT).toSeconds() + 1, TimeUnit.SECONDS)
        .handle((_, _) -> null)
        .join();
    close();
  }

  /** Adopts the addresses of other nodes, and reads {@code tls_directory} again. */
  void reloadConfiguration(List<InetSocketAddress> rpcAddresses) throws IOException {
    network.changeAddresses(rpcAddresses);
    if (tls != null) {
      tls.reloadFiles();
    }
  }

  EventLoop getEventLoop() {
    return environment.eventLoop();
  }

  HeapBudget getHeapBudget() {
    return heapBudget;
  }

  boolean hasSessions() {
    return sessionManager.getSessionCount() > 0;
  }

  void awaitServing() {
    serving.join();
  }

  void awaitClose() {
    closure.join();
  }

  private SessionManager createSessionManager(
      NetworkRpc rpc,
      TransactionService transactions,
      QueryCoordinator coordinator,
      ClusterMonitor monitor,
      MemoryBudget memory) {
    return new SessionManager(
        environment,
        rpc,
        transactions.getTransactionManager(),
        new CopySelector(replication.getPlacementMap(), environment.nodeId()),
        coordinator,
        new LocalStatisticsProvider(transactions.getFragmentAccess(), environment.nodeCount()),
        new SessionManager.Administration(
            new BackupService(environment, transactions.getFragmentAccess()), monitor, audit),
        new SessionManager.Limits(
            configuration.limits().maxConnections(), memory.planCacheBytes()));
  }

  private void serveWhenReady() {
    if (isStopping) {
      return;
    }
    if (replication.isReady()) {
      sessionManager.startServing();
      serving.complete(null);
      LOGGER.info(
          "Node {} serves clients on {}",
          configuration.nodeId(),
          getListenAddress(configuration.clientPort()));
    } else {
      environment.eventLoop().schedule(READINESS_POLL_INTERVAL, this::serveWhenReady);
    }
  }

  private void stopSessions() throws Exception {
    CompletableFuture.runAsync(sessionManager::stopServing, environment.eventLoop())
        .get(SESSION_SHUTDOWN_SECONDS, TimeUnit.SECONDS);
  }

  private InetSocketAddress getListenAddress(int port) {
    return new InetSocketAddress(configuration.listenAddress(), port);
  }

  private static void closeResources(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOGGER.warn("A component failed to close", e);
      }
    }
  }
}
