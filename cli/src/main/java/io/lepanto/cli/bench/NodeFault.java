package io.lepanto.cli.bench;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.workload.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;

/** Kills or pauses one node of a local cluster, and later restarts or resumes it. */
record NodeFault(LocalCluster cluster, Kind kind, int nodeId) implements Fault {
  static final Duration REJOIN_TIMEOUT = Duration.ofMinutes(10);

  /** The values of {@code --fault}. */
  enum Kind {
    NONE,
    KILL,
    PAUSE,
    SLOW,
    EXTERNAL
  }

  @Override
  public String getDescription() {
    return kind.name().toLowerCase(Locale.ROOT) + " node " + nodeId;
  }

  @Override
  public void injectFault() throws IOException, InterruptedException {
    if (kind == Kind.KILL) {
      cluster.killNodes(nodeId);
    } else {
      cluster.pauseNode(nodeId);
    }
  }

  @Override
  public void repairFault() throws IOException, InterruptedException {
    if (kind == Kind.KILL) {
      cluster.startNode(nodeId);
    } else {
      cluster.resumeNode(nodeId);
    }
    cluster.awaitInSync(REJOIN_TIMEOUT);
  }
}
