package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.workload.Fault;
import java.util.List;

/**
 * A failure that the operator causes and repairs, such as a machine's loss of power. The benchmark
 * only announces the moment, and measures purchases until the node is in sync again. Other nodes
 * are not awaited, since in a large cluster some node is always catching up after a stall.
 */
record ExternalFault(ClusterAccess cluster, int nodeId) implements Fault {
  @Override
  public String getDescription() {
    return "external on node " + nodeId;
  }

  @Override
  public void injectFault() {
    System.err.println("Cause the fault now");
  }

  @Override
  public void repairFault() throws InterruptedException {
    cluster.awaitInSync(List.of(nodeId), NodeFault.REJOIN_TIMEOUT);
  }
}
