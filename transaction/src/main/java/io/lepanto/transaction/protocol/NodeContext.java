package io.lepanto.transaction.protocol;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.rpc.Multicast;
import io.lepanto.rpc.Rpc;

/** The services that a node's gateway and replicas share. */
public record NodeContext(
    NodeEnvironment environment,
    Rpc rpc,
    Scheduler scheduler,
    HybridLogicalClock clock,
    PrimaryRouter router,
    Multicast<Messages.Pin> pins) {

  /** See {@link PrimaryRouter#PrimaryRouter} for {@code maxDirectCount}. */
  public static NodeContext create(NodeEnvironment environment, Rpc rpc, int maxDirectCount) {
    HybridLogicalClock clock = new HybridLogicalClock(environment.clock());
    return new NodeContext(
        environment,
        rpc,
        new Scheduler(environment),
        clock,
        new PrimaryRouter(environment, rpc, clock, maxDirectCount),
        new Multicast<>(environment, rpc, Messages.PIN));
  }

  public int getNodeId() {
    return environment.nodeId();
  }
}
