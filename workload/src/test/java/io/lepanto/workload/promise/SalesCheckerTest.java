package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.Histories.createCommitted;
import static io.lepanto.workload.promise.Histories.createFailed;
import static io.lepanto.workload.promise.SalesHistory.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.workload.promise.SalesHistory.Audit;
import io.lepanto.workload.promise.SalesHistory.Claim;
import io.lepanto.workload.promise.SalesHistory.FinalState;
import io.lepanto.workload.promise.SalesHistory.Prize;
import io.lepanto.workload.promise.SalesHistory.Sale;
import io.lepanto.workload.promise.SalesHistory.Settlement;
import io.lepanto.workload.promise.SalesHistory.Ticket;
import io.lepanto.workload.promise.SalesHistory.TicketKey;
import io.lepanto.workload.promise.SalesHistory.Totals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test plants one anomaly in a valid history of one purchase. */
class SalesCheckerTest {
  private static final int DRAW = 1;
  private static final long ACCOUNT = 2;
  private static final long SERIAL = 7;
  private static final Sale SALE = new Sale(1, 1, DRAW, 40, ACCOUNT, SERIAL);
  private static final Sale OTHER_SALE = new Sale(2, 2, DRAW, 1, NONE, NONE);

  private final SalesHistory history = new SalesHistory();
  private final FinalState state =
      new FinalState(
          new ArrayList<>(), new ArrayList<>(), new HashMap<>(), new HashMap<>(), new HashMap<>());

  @BeforeEach
  void sellPurchase() {
    history.sales().add(createCommitted(0, 1, SALE, true));
    storePurchase(SALE);
    state.balances().put(ACCOUNT, SalesHistory.getInitialBalance(ACCOUNT) - SALE.getAmountCents());
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void findsLostPurchase() {
    history.sales().add(createCommitted(2, 3, OTHER_SALE, true));
    assertThat(findViolations()).containsExactly(Property.DURABILITY);
  }

  @Test
  void findsRefusedPurchaseThatWasApplied() {
    history.sales().add(createFailed(2, 3, OTHER_SALE, "57P03"));
    storePurchase(OTHER_SALE);
    assertThat(findViolations()).containsExactly(Property.NOT_APPLIED);
  }

  @Test
  void findsPurchaseAcknowledgedTwice() {
    history.sales().add(createCommitted(2, 3, new Sale(2, 1, DRAW, 1, NONE, NONE), true));
    assertThat(findViolations()).contains(Property.SINGLE_SALE);
  }

  @Test
  void findsSerialNumberSoldTwice() {
    Sale competitor = new Sale(2, 2, DRAW, 1, NONE, SERIAL);
    history.sales().add(createCommitted(0, 1, competitor, true));
    storePurchase(competitor);
    assertThat(findViolations()).containsExactly(Property.SINGLE_SALE);
  }

  @Test
  void findsMissingTicket() {
    state.tickets().removeLast();
    assertThat(findViolations()).containsExactly(Property.ATOMICITY);
  }

  @Test
  void findsCorruptReceipt() {
    ByteBuffer receipt = state.tickets().getFirst().receipt();
    receipt.put(0, (byte) ~receipt.get(0));
    assertThat(findViolations()).containsExactly(Property.ATOMICITY);
  }

  @Test
  void findsDoubleDebit() {
    state.balances().merge(ACCOUNT, -SALE.getAmountCents(), Long::sum);
    assertThat(findViolations()).containsExactly(Property.ATOMICITY);
  }

  @Test
  void findsSaleSentAfterTheClose() {
    history.closes().add(createCommitted(2, 3, DRAW, 1L));
    history.sales().add(createCommitted(4, 5, OTHER_SALE, true));
    storePurchase(OTHER_SALE);
    assertThat(findViolations()).containsExactly(Property.SEALED_DRAW);
  }

  @Test
  void findsSaleThatCommitsAfterTheSeal() {
    long checksum =
        SALE.getTickets().stream()
            .mapToLong(Ticket::numbers)
            .reduce(0, (left, right) -> left ^ right);
    history.seals().add(createCommitted(4, 5, DRAW, new Totals(SALE.ticketCount(), checksum)));
    assertThat(findViolations()).isEmpty();
    history.sales().add(createCommitted(0, 9, OTHER_SALE, true));
    storePurchase(OTHER_SALE);
    assertThat(findViolations()).containsExactly(Property.SEALED_DRAW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"23502", "23505", "23514"})
  void findsRejectionWithoutCause(String sqlState) {
    history.sales().add(createFailed(2, 3, new Sale(2, 2, DRAW, 1, ACCOUNT, SERIAL + 1), sqlState));
    assertThat(findViolations()).containsExactly(Property.VALID_REJECTION);
  }

  @Test
  void findsPurchaseThatIsNotReadBack() {
    history.readBacks().add(createCommitted(2, 3, SALE, List.of()));
    assertThat(findViolations()).containsExactly(Property.REAL_TIME_ORDER);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0, REAL_TIME_ORDER", "2, 41, 41, INTEGRITY", "1, 40, 39, SNAPSHOT"})
  void findsWrongAudit(
      long purchaseCount, long expectedTickets, long actualTickets, Property expected) {
    history
        .audits()
        .add(createCommitted(2, 3, "", new Audit(purchaseCount, expectedTickets, actualTickets)));
    assertThat(findViolations()).containsExactly(expected);
  }

  @Test
  void findsPrizePaidTwice() {
    TicketKey winner = settleDraw().getFirst();
    state.prizes().put(winner, new Prize(9, 11));
    history.claims().add(createCommitted(6, 7, new Claim(11, winner), true));
    history.claims().add(createCommitted(6, 7, new Claim(12, winner), false));
    assertThat(findViolations()).isEmpty();
    history.claims().add(createCommitted(6, 7, new Claim(13, winner), true));
    assertThat(findViolations()).containsExactly(Property.SINGLE_SALE);
  }

  @Test
  void findsPartialSettlement() {
    state.prizes().remove(settleDraw().getFirst());
    assertThat(findViolations()).containsExactly(Property.ATOMICITY);
  }

  private List<TicketKey> settleDraw() {
    List<TicketKey> winners =
        SALE.getTickets().stream().filter(Ticket::isWinner).map(Ticket::key).toList();
    winners.forEach(winner -> state.prizes().put(winner, new Prize(9, NONE)));
    history
        .settlements()
        .add(createCommitted(4, 5, new Settlement(9, DRAW), (long) winners.size()));
    return winners;
  }

  private void storePurchase(Sale sale) {
    state.purchases().add(sale);
    state.tickets().addAll(sale.getTickets());
    if (sale.serialNumber() != NONE) {
      state.serialAttemptIds().put(sale.serialNumber(), sale.attemptId());
    }
  }

  private Set<Property> findViolations() {
    return Histories.findViolations(
        findings -> new SalesChecker(history, state, findings).checkHistory());
  }
}
