package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.LocalFaultTarget;
import io.lepanto.workload.Fault;
import io.lepanto.workload.promise.SlowNodes;
import java.io.IOException;

/** Slows down changing nodes of a local cluster. */
record SlowFault(LocalCluster cluster, SlowNodes slowNodes) implements Fault {
  SlowFault(LocalCluster cluster, long seed) {
    this(cluster, new SlowNodes(new LocalFaultTarget(cluster), cluster.getNodeCount(), seed));
  }

  @Override
  public String getDescription() {
    return "slow nodes";
  }

  @Override
  public void injectFault() {
    slowNodes.startSlowdown();
  }

  @Override
  public void repairFault() throws IOException, InterruptedException {
    slowNodes.stopSlowdown();
    cluster.awaitInSync(NodeFault.REJOIN_TIMEOUT);
  }
}
