package io.lepanto.workload.sales;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.lepanto.client.RetryPolicy;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.sales.Request.ClaimRequest;
import io.lepanto.workload.sales.Request.PurchaseRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
  @Test
  void offersTheRateAndMixOfItsPart() {
    SalesOptions options = new SalesOptions(20_000, 20, 0, Duration.ZERO, RetryPolicy.DEFAULT);
    List<WinningTicket> winners =
        LongStream.range(0, 100_000).mapToObj(id -> new WinningTicket(id, 1, 400)).toList();
    ArrivalSchedule schedule = new ArrivalSchedule(1, options, new Part(1, 2), 10, winners);
    List<PurchaseRequest> purchases = new ArrayList<>();
    Map<Long, Set<Integer>> raffleTerminals = new HashMap<>();
    Map<WinningTicket, Set<Integer>> claimTerminals = new HashMap<>();

    for (long time = schedule.advanceMicros(); time < 100e6; time = schedule.advanceMicros()) {
      schedule.emitRequests(
          time,
          (request, terminal) -> {
            if (request instanceof PurchaseRequest purchase) {
              purchases.add(purchase);
              raffleTerminals
                  .computeIfAbsent(purchase.serialNumber(), _ -> new HashSet<>())
                  .add(terminal);
            } else if (request instanceof ClaimRequest claim) {
              claimTerminals.computeIfAbsent(claim.ticket(), _ -> new HashSet<>()).add(terminal);
            }
          });
    }
    raffleTerminals.remove(Purchase.NO_SERIAL_NUMBER);

    assertThat(purchases.size()).isCloseTo(1_000_000, withinPercentage(0.5));
    assertThat(purchases.stream().filter(PurchaseRequest::usesAccount).count())
        .isCloseTo(100_000, withinPercentage(2));
    assertThat(raffleTerminals.size()).isCloseTo(19_000, withinPercentage(3));
    assertThat(raffleTerminals.keySet()).allMatch(serialNumber -> serialNumber % 2 == 0);
    assertThat(countRaces(raffleTerminals)).isCloseTo(1000, withinPercentage(10));
    assertThat(claimTerminals.size()).isCloseTo(30_000, withinPercentage(3));
    assertThat(countRaces(claimTerminals)).isCloseTo(3000, withinPercentage(10));
  }

  private static long countRaces(Map<?, Set<Integer>> terminalsByKey) {
    return terminalsByKey.values().stream().filter(terminals -> terminals.size() == 2).count();
  }
}
