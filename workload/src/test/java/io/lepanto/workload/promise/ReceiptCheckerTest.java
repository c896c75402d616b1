package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.ReceiptChecker.Write;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReceiptCheckerTest {
  private static final int REGISTER_ID = 7;
  private static final List<Operation<Write, Boolean>> WRITES =
      List.of(
          createCommitted(10, 20, new Write(REGISTER_ID, 1), true),
          createFailed(21, 22, new Write(REGISTER_ID, 2), "40003"),
          createFailed(23, 24, new Write(REGISTER_ID, 3), "40001"),
          createCommitted(30, 40, new Write(REGISTER_ID, 4), true));

  @Test
  void acceptsEveryVersionThatMayBeTheLatest() {
    assertThat(checkRead(15, ReceiptChecker.EMPTY)).isEmpty();
    assertThat(checkRead(35, 1)).isEmpty();
    assertThat(checkRead(50, 2)).isEmpty();
    assertThat(checkRead(50, 4)).isEmpty();
  }

  @Test
  void findsLostWrite() {
    assertThat(checkRead(25, ReceiptChecker.EMPTY)).containsExactly(Property.DURABILITY);
    assertThat(checkRead(50, 1)).containsExactly(Property.DURABILITY);
  }

  @Test
  void findsRefusedWrite() {
    assertThat(checkRead(25, 3)).containsExactly(Property.NOT_APPLIED);
  }

  @Test
  void findsCorruptReceipt() {
    assertThat(checkRead(50, ReceiptChecker.CORRUPT)).containsExactly(Property.INTEGRITY);
  }

  private static Set<Property> checkRead(long startMicros, long version) {
    Attempt read = createCommitted(startMicros, startMicros + 1, "", "").attempt();
    return Histories.findViolations(
        findings ->
            new ReceiptChecker(WRITES, findings)
                .checkRead(read, REGISTER_ID, version, Property.DURABILITY));
  }
}
