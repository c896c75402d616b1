package io.lepanto.workload;

import io.lepanto.workload.data.Part;
import io.lepanto.workload.load.LoadOptions;
import io.lepanto.workload.sales.SalesOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one process does in a run.
 *
 * @param part this process's share of the phases {@code EXPECT}, {@code LOAD} and {@code SELL}
 * @param salesDuration the minimum time to sell for, counted from the first sale
 * @param gatewayNode the node that settles the draw and starts the report
 * @param reportRepeatCount how often the report runs again after the run that counts
 * @param runDirectory where processes leave their records for {@code VERIFY}
 */
public record RunPlan(
    Set<Phase> phases,
    Part part,
    LoadOptions load,
    SalesOptions sales,
    Duration salesDuration,
    int gatewayNode,
    int reportRepeatCount,
    @Nullable Path runDirectory) {
  public RunPlan {
    phases = Set.copyOf(phases);
    if (phases.contains(Phase.EXPECT) && (phases.size() > 1 || runDirectory == null)) {
      throw new IllegalArgumentException("the phase expect needs --run-dir and no other phase");
    }
    boolean hasSales = sales.rate() > 0;
    boolean sells = hasSales && phases.contains(Phase.SELL);
    boolean isSelfContained =
        phases.contains(Phase.REPORT)
            && phases.contains(Phase.VERIFY)
            && (!hasSales || (sells && part.count() == 1));
    boolean needsRecords = sells || phases.contains(Phase.REPORT) || phases.contains(Phase.VERIFY);
    if (needsRecords && !isSelfContained && runDirectory == null) {
      throw new IllegalArgumentException(
          "--run-dir is required unless one process runs all of sell, report and verify");
    }
    if (part.count() > 1 && (phases.contains(Phase.CREATE) || phases.contains(Phase.PREPARE))) {
      throw new IllegalArgumentException("--parts does not apply to the phases create and prepare");
    }
  }

  /** Whether other processes may sell or report. */
  boolean hasSeveralProcesses() {
    return part.count() > 1 || !phases.containsAll(Set.of(Phase.SELL, Phase.REPORT));
  }
}
