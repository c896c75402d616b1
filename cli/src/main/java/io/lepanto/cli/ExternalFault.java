package io.lepanto.cli;

import io.lepanto.cli.cluster.ClusterAccess;
import io.lepanto.workload.Fault;

/**
 * A failure that the operator causes and repairs, such as a machine's loss of power. The benchmark
 * only announces the moment, and measures purchases until the cluster is in sync again.
 */
record ExternalFault(ClusterAccess cluster) implements Fault {
  @Override
  public String getDescription() {
    return "external";
  }

  @Override
  public void injectFault() {
    System.err.println("Cause the fault now");
  }

  @Override
  public void repairFault() throws InterruptedException {
    cluster.awaitInSync(NodeFault.REJOIN_TIMEOUT);
  }
}
