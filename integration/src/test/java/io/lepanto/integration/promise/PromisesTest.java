package io.lepanto.integration.promise;

import io.lepanto.workload.promise.FaultKind;
import org.junit.jupiter.api.Test;

class PromisesTest extends PromiseCheckFixture {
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
  void keepsPromisesOnTwoNodes() throws Exception {
    checkPromises(2, 3, FaultKind.EMPTY_DISK, FaultKind.KILL_ALL_DISK_LOSS);
  }
}
