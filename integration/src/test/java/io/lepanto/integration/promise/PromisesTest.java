package io.lepanto.integration.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.cli.cluster.LocalFaultTarget;
import io.lepanto.server.ResourceLimits;
import io.lepanto.server.WarmUpScope;
import io.lepanto.workload.promise.FaultKind;
import io.lepanto.workload.promise.FaultSchedule;
import io.lepanto.workload.promise.PromiseCheck;
import io.lepanto.workload.promise.PromiseReport;
import io.lepanto.workload.promise.Property;
import io.lepanto.workload.sql.Dialect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bounded runs of the promise check on real node processes. */
class PromisesTest {
  private WarmUpScope warmUpScope = WarmUpScope.ALL;

  @TempDir Path directory;

  @Test
  void keepsPromisesOnFiveNodes() throws Exception {
    checkPromises(
        5,
        1,
        FaultKind.PAUSE,
        FaultKind.DAMAGED_DISK,
        FaultKind.KILL_ALL,
        FaultKind.TWO_APART,
        FaultKind.TWO_ADJACENT,
        FaultKind.TWO_ADJACENT_PAUSED,
        FaultKind.KILL_THEN_DISK_LOSS);
  }

  @Test
  void keepsPromisesOnThreeNodes() throws Exception {
    checkPromises(
        3,
        2,
        FaultKind.KILL,
        FaultKind.SHORT_PAUSES,
        FaultKind.OLD_DISK,
        FaultKind.KILL_IN_RECOVERY);
  }

  @Test
  void keepsPromisesThroughGracefulStops() throws Exception {
    checkPromises(3, 4, FaultKind.STOP, FaultKind.STOP_ALL, FaultKind.KILL_IN_STOP);
  }

  @Test
  void keepsPromisesWithSlowNodesAndDoubleFaults() throws Exception {
    warmUpScope = WarmUpScope.NONE; // The restart would otherwise take most of the time.

    checkPromises(
        5, 5, FaultKind.SLOW, FaultKind.BOTH_LOGS_DAMAGED, FaultKind.TWO_ADJACENT_IN_UPDATE);
  }

  @Test
  void keepsPromisesOnTwoNodes() throws Exception {
    checkPromises(2, 3, FaultKind.EMPTY_DISK, FaultKind.KILL_ALL_DISK_LOSS);
  }

  private void checkPromises(int nodeCount, long seed, FaultKind... kinds) throws Exception {
    ResourceLimits limits =
        new ResourceLimits(
            512, 0, 0, ResourceLimits.DEFAULT_MAX_CONNECTIONS, 0, 0, 0, 0, warmUpScope);
    try (LocalCluster cluster =
        LocalCluster.startTemporaryCluster(
            directory, ClusterSettings.createOnFreePorts(nodeCount, limits))) {
      List<String> faultLog = new ArrayList<>();
      PromiseReport report =
          new PromiseCheck(Dialect.LEPANTO, cluster.getEndpoints(), seed, faultLog::add)
              .runCheck(
                  new FaultSchedule(new LocalFaultTarget(cluster), List.of(kinds), 1),
                  Duration.ZERO);
      // Latency depends on the machine's load, so only the command checks it.
      assertThat(report.getViolations().keySet())
          .as(
              "%s%n%s%s",
              String.join("\n", faultLog), report.formatReport(), cluster.readLogTails())
          .isSubsetOf(Property.REFUSAL_LATENCY);
    }
  }
}
