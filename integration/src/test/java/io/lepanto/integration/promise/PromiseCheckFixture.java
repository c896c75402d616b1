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
import org.junit.jupiter.api.io.TempDir;

/**
 * Bounded runs of the promise check on real node processes. They are divided among subclasses,
 * because only classes run in parallel.
 */
abstract class PromiseCheckFixture {
  WarmUpScope warmUpScope = WarmUpScope.ALL;

  @TempDir Path directory;

  void checkPromises(int nodeCount, long seed, FaultKind... kinds) throws Exception {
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
