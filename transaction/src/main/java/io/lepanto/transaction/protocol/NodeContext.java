package io.lepanto.transaction.protocol;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.rpc.Rpc;

/** The services that a node's gateway and replicas share. */
public record NodeContext(
    NodeEnvironment environment,
    Rpc rpc,
    Scheduler scheduler,
    HybridLogicalClock clock,
    PrimaryRouter router) {

  public static NodeContext create(NodeEnvironment environment, Rpc rpc) {
    Scheduler scheduler = new Scheduler(environment);
    return new NodeContext(
        environment,
        rpc,
        scheduler,
        new HybridLogicalClock(environment.clock()),
        new PrimaryRouter(rpc, scheduler));
  }

  public int getNodeId() {
    return environment.nodeId();
  }
}
