package io.lepanto.dataflow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.dataflow.distribution.WorkAssignment;
import io.lepanto.dataflow.profile.NodeLoad;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Typical nodes work for the first 2 s, and then wait. One other node keeps working. */
class LagDetectorTest {
  private static final int NODE_COUNT = 8;
  private static final int GATEWAY_ID = 0;
  private static final long ROW_COUNT = 1_000_000;
  private static final long TYPICAL_MILLIS = 2000;
  private static final long NEVER = -1;

  @Test
  void findsASlowScanAsSoonAsTheOthersWait() {
    assertThat(findDetectionMillis(3, ROW_COUNT / 5, ROW_COUNT)).isEqualTo(2500);
    assertThat(findDetectionMillis(GATEWAY_ID, ROW_COUNT / 5, ROW_COUNT)).isEqualTo(2500);
  }

  @Test
  void findsANodeThatIsSlowAfterItsScanOnceItHasLostMoreThanARerunTakes() {
    assertThat(findDetectionMillis(3, ROW_COUNT, ROW_COUNT)).isEqualTo(5500);
  }

  @Test
  void ignoresMoreRowsAndTheGatewaysOwnWork() {
    assertThat(findDetectionMillis(3, 4 * ROW_COUNT, ROW_COUNT)).isEqualTo(NEVER);
    assertThat(findDetectionMillis(3, ROW_COUNT, 30 * ROW_COUNT)).isEqualTo(NEVER);
    assertThat(findDetectionMillis(GATEWAY_ID, ROW_COUNT, ROW_COUNT)).isEqualTo(NEVER);
  }

  private static long findDetectionMillis(int busyNodeId, long scannedCount, long receivedCount) {
    List<List<Integer>> readers = IntStream.range(0, NODE_COUNT).mapToObj(List::of).toList();
    LagDetector detector = new LagDetector(WorkAssignment.assignSlices(GATEWAY_ID, readers), 0);
    for (long millis = 500; millis <= 30_000; millis += 500) {
      long nanos = Duration.ofMillis(millis).toNanos();
      long typicalNanos = Math.min(nanos, Duration.ofMillis(TYPICAL_MILLIS).toNanos());
      List<NodeLoad> report =
          IntStream.range(0, NODE_COUNT)
              .mapToObj(
                  nodeId ->
                      nodeId == busyNodeId
                          ? new NodeLoad(
                              nodeId,
                              0,
                              scannedCount,
                              0,
                              0,
                              0,
                              0,
                              receivedCount,
                              nanos,
                              new long[0])
                          : new NodeLoad(
                              nodeId,
                              0,
                              ROW_COUNT,
                              0,
                              0,
                              0,
                              0,
                              ROW_COUNT,
                              typicalNanos,
                              new long[0]))
              .toList();
      List<Integer> laggingIds = detector.findLaggingNodes(report, nanos);
      if (!laggingIds.isEmpty()) {
        assertThat(laggingIds).containsExactly(busyNodeId);
        return millis;
      }
    }
    return NEVER;
  }
}
