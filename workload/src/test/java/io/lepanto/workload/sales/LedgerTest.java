package io.lepanto.workload.sales;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lepanto.workload.sales.Ledger.Claim;
import io.lepanto.workload.sales.Ledger.Sale;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerTest {
  @Test
  void survivesItsFileAndDetectsTruncation(@TempDir Path directory) throws IOException {
    Ledger ledger =
        new Ledger(
            List.of(createSale(Result.SERIAL_NUMBER_SOLD, 1, 2)),
            List.of(new Claim(new WinningTicket(5, 10, 400), 77, Result.UNKNOWN, 400)),
            3,
            List.of("first error", "second error"));
    Path file = directory.resolve("ledger");
    ledger.writeFile(file);
    assertThat(Ledger.readFile(file)).isEqualTo(ledger);

    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 4));
    assertThatIOException().isThrownBy(() -> Ledger.readFile(file));
  }

  @Test
  void measuresEveryPurchaseThatOverlapsTheInterval() {
    Ledger first =
        createLedger(
            createSale(Result.COMMITTED, 0, 900), // Ends before the interval.
            createSale(Result.COMMITTED, 900, 1150),
            createSale(Result.DRAW_CLOSED, 1200, 1201));
    Ledger second =
        createLedger(
            createSale(Result.FAILED, 1300, 1302),
            createSale(Result.COMMITTED, 1900, 2700),
            createSale(Result.COMMITTED, 2100, 9000)); // Starts after the interval.

    SalesFigures figures =
        SalesFigures.measureInterval(List.of(first, second), 1_000_000, 2_000_000);

    assertThat(figures.latencyMicros().getTotalCount()).isEqualTo(4);
    assertThat(figures.getLatencyMillis(100)).isCloseTo(800, withinPercentage(0.1));
    assertThat(figures.slowCount()).isEqualTo(2);
    assertThat(figures.scheduledCount()).isEqualTo(3);
    assertThat(figures.answeredCount()).isEqualTo(2);
  }

  private static Ledger createLedger(Sale... sales) {
    return new Ledger(List.of(sales), List.of(), 0, List.of());
  }

  private static Sale createSale(Result result, long scheduledMillis, long answeredMillis) {
    return new Sale(
        new Purchase(1L << 60, 41, true, 9),
        result,
        scheduledMillis * 1000,
        answeredMillis * 1000,
        2,
        300);
  }
}
