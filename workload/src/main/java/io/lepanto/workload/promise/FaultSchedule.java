package io.lepanto.workload.promise;

import java.util.List;

/**
 * Faults to inject into a cluster.
 *
 * @param roundCount how often each kind occurs; each round has its own random order
 */
public record FaultSchedule(FaultTarget target, List<FaultKind> kinds, int roundCount) {}
