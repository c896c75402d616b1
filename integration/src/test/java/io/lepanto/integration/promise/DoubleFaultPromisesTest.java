package io.lepanto.integration.promise;

import io.lepanto.server.WarmUpScope;
import io.lepanto.workload.promise.FaultKind;
import org.junit.jupiter.api.Test;

class DoubleFaultPromisesTest extends PromiseCheckFixture {
  @Test
  void keepsPromisesWithSlowNodesAndDoubleFaults() throws Exception {
    warmUpScope = WarmUpScope.NONE; // The restart would otherwise take most of the time.

    checkPromises(
        5, 5, FaultKind.SLOW, FaultKind.BOTH_LOGS_DAMAGED, FaultKind.TWO_ADJACENT_IN_UPDATE);
  }
}
