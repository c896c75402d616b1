package io.lepanto.transaction;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.TableSchema;
import io.lepanto.replication.PlacementMap;
import io.lepanto.replication.StateMachine;
import io.lepanto.rpc.Rpc;
import io.lepanto.storage.engine.StorageEngine;
import io.lepanto.transaction.gateway.Gateway;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.replica.ReplicaHost;
import io.lepanto.transaction.replica.ReplicaInspector;
import java.util.List;

/**
 * The transaction layer of one node. Give {@link #getStateMachineFactory} to the replication layer,
 * and then call {@link #start} with its placement map. Thread-safe.
 */
public final class TransactionService {
  private final NodeContext node;
  private final Gateway gateway;
  private final ReplicaHost replicas;

  /**
   * Creates the layer without starting it.
   *
   * @param bootstrapTables the tables that every new fragment has; equal on all nodes
   * @param maxDirectCount the most requests of one round that are sent without relays
   */
  public TransactionService(
      NodeEnvironment environment,
      Rpc rpc,
      StorageEngine storage,
      List<TableSchema> bootstrapTables,
      ProcedureHandler handler,
      int maxDirectCount) {
    node = NodeContext.create(environment, rpc, maxDirectCount);
    gateway = new Gateway(node);
    replicas = new ReplicaHost(node, storage, bootstrapTables, handler);
  }

  public void start(PlacementMap placementMap) {
    node.scheduler()
        .dispatch(
            () -> {
              node.router().start(placementMap);
              replicas.start();
              gateway.start();
            });
  }

  public StateMachine.Factory getStateMachineFactory() {
    return replicas;
  }

  public TransactionManager getTransactionManager() {
    return gateway;
  }

  public FragmentAccess getFragmentAccess() {
    return replicas;
  }

  public ReplicaInspector getInspector() {
    return replicas.createInspector();
  }
}
