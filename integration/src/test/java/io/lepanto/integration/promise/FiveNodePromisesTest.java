package io.lepanto.integration.promise;

import io.lepanto.workload.promise.FaultKind;
import org.junit.jupiter.api.Test;

class FiveNodePromisesTest extends PromiseCheckFixture {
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
}
