package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class InterruptAvoidanceTest {
  private static final String HEADER = "           CPU0       CPU2       CPU3";
  private static final String TIMER_LINE = "LOC:    9000000        100        100   Local timer";

  @Test
  void findsTheCpuWithMostDeviceInterruptsAmongThoseOnline() {
    List<String> lines =
        List.of(
            HEADER,
            " 36:          0          0       5000   PCI-MSIX   1-edge   disk-queue-0",
            " 37:        300         20          0   PCI-MSIX   2-edge   network-input",
            TIMER_LINE,
            "ERR:          0");
    assertThat(InterruptAvoidance.findInterruptCpu(lines)).hasValue(3);
  }

  @Test
  void findsNoCpuIfInterruptsAreSpreadOrHidden() {
    String diskLine = " 36:        400        500        600   PCI-MSIX   1-edge   disk-queue-0";
    assertThat(InterruptAvoidance.findInterruptCpu(List.of(HEADER, diskLine, TIMER_LINE)))
        .isEmpty();
    assertThat(InterruptAvoidance.findInterruptCpu(List.of())).isEmpty();
  }
}
