package io.lepanto.workload.promise;

import static io.lepanto.workload.promise.SalesHistory.NONE;

import io.lepanto.workload.promise.CountChecker.Count;
import io.lepanto.workload.promise.SalesHistory.Audit;
import io.lepanto.workload.promise.SalesHistory.Claim;
import io.lepanto.workload.promise.SalesHistory.FinalState;
import io.lepanto.workload.promise.SalesHistory.Prize;
import io.lepanto.workload.promise.SalesHistory.Sale;
import io.lepanto.workload.promise.SalesHistory.Settlement;
import io.lepanto.workload.promise.SalesHistory.Ticket;
import io.lepanto.workload.promise.SalesHistory.TicketKey;
import io.lepanto.workload.promise.SalesHistory.Totals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks what terminals were told against the final state of the lottery's tables. */
final class SalesChecker {
  private final SalesHistory history;
  private final FinalState state;
  private final Findings findings;
  private final Map<Long, Sale> storedPurchases = new HashMap<>();
  private final Map<Long, List<Ticket>> ticketsByDraw;
  private final Map<Integer, List<Attempt>> closesByDraw;

  SalesChecker(SalesHistory history, FinalState state, Findings findings) {
    this.history = history;
    this.state = state;
    this.findings = findings;
    ticketsByDraw = state.tickets().stream().collect(Collectors.groupingBy(Ticket::drawId));
    closesByDraw =
        history.closes().stream()
            .collect(
                Collectors.groupingBy(
                    Operation::request,
                    Collectors.mapping(Operation::attempt, Collectors.toList())));
  }

  void checkHistory() {
    checkStoredPurchases();
    checkSales();
    checkReadBacks();
    checkSeals();
    checkSettlements();
    checkClaims();
  }

  /** Requires that the other tables hold exactly the effects of the stored purchases. */
  private void checkStoredPurchases() {
    Set<Sale> sentSales =
        history.sales().stream().map(Operation::request).collect(Collectors.toSet());
    List<Ticket> expectedTickets = new ArrayList<>();
    Map<Long, Long> expectedSerials = new HashMap<>();
    Map<Long, Long> expectedBalances = new HashMap<>();
    state
        .balances()
        .keySet()
        .forEach(id -> expectedBalances.put(id, SalesHistory.getInitialBalance(id)));
    for (Sale sale : state.purchases()) {
      if (!sentSales.contains(sale)) {
        findings.addViolation(Property.INTEGRITY, "no terminal sent " + sale);
      }
      if (storedPurchases.put(sale.purchaseId(), sale) != null) {
        findings.addViolation(Property.SINGLE_SALE, "the purchase is stored twice: " + sale);
      }
      if (sale.serialNumber() != NONE
          && expectedSerials.put(sale.serialNumber(), sale.attemptId()) != null) {
        findings.addViolation(Property.SINGLE_SALE, "the serial number is sold twice: " + sale);
      }
      if (sale.accountId() != NONE) {
        expectedBalances.merge(sale.accountId(), -sale.getAmountCents(), Long::sum);
      }
      expectedTickets.addAll(sale.getTickets());
    }
    compareRows("tickets", expectedTickets, state.tickets());
    compareRows("serial numbers", expectedSerials.entrySet(), state.serialAttemptIds().entrySet());
    compareRows("balances", expectedBalances.entrySet(), state.balances().entrySet());
  }

  private void checkSales() {
    Set<Long> acknowledgedIds = new HashSet<>();
    List<Attempt> applied = new ArrayList<>();
    for (Operation<Sale, Boolean> operation : history.sales()) {
      Sale sale = operation.request();
      boolean isApplied = sale.equals(storedPurchases.get(sale.purchaseId()));
      findings.checkOutcome(operation, isApplied);
      if (operation.isCommitted() && !acknowledgedIds.add(sale.purchaseId())) {
        findings.addViolation(Property.SINGLE_SALE, "acknowledged a second time: " + operation);
      }
      if (isApplied) {
        applied.add(operation.attempt());
        if (getCloses(sale).anyMatch(close -> close.isCommittedBefore(operation.attempt()))) {
          findings.addViolation(Property.SEALED_DRAW, "sold after its draw closed: " + operation);
        }
      }
      if (!hasCause(sale, operation.attempt())) {
        findings.addViolation(Property.VALID_REJECTION, "rejected without a cause: " + operation);
      }
    }
    checkAudits(applied);
  }

  /** Purchases are never deleted and balances only fall, so the final state shows each cause. */
  private boolean hasCause(Sale sale, Attempt attempt) {
    return switch (attempt.sqlState()) {
      case "23502" -> getCloses(sale).anyMatch(close -> close.mayPrecede(attempt));
      case "23505" ->
          storedPurchases.containsKey(sale.purchaseId())
              || state.serialAttemptIds().containsKey(sale.serialNumber());
      case "23514" ->
          state.balances().getOrDefault(sale.accountId(), Long.MAX_VALUE) < sale.getAmountCents();
      default -> true;
    };
  }

  private void checkAudits(List<Attempt> appliedSales) {
    List<Count> counts = new ArrayList<>();
    for (Operation<String, Audit> operation : selectCommitted(history.audits())) {
      Audit audit = operation.getResponse();
      counts.add(new Count(operation.attempt(), audit.purchaseCount()));
      if (audit.expectedTicketCount() != audit.actualTicketCount()) {
        findings.addViolation(Property.SNAPSHOT, "purchases and tickets differ: " + operation);
      }
    }
    CountChecker.checkCounts(appliedSales, counts, findings);
  }

  private void checkReadBacks() {
    for (Operation<Sale, List<Long>> read : selectCommitted(history.readBacks())) {
      if (!read.getResponse().equals(List.of(read.request().attemptId()))) {
        findings.addViolation(
            Property.REAL_TIME_ORDER, "an acknowledged purchase was not read back: " + read);
      }
    }
  }

  private void checkSeals() {
    for (Operation<Integer, Totals> seal : selectCommitted(history.seals())) {
      List<Ticket> tickets = getTickets(seal.request());
      Totals totals =
          new Totals(
              tickets.size(),
              tickets.stream().mapToLong(Ticket::numbers).reduce(0, (left, right) -> left ^ right));
      if (!totals.equals(seal.getResponse())) {
        findings.addViolation(
            Property.SEALED_DRAW, "the draw ends with %s: %s".formatted(totals, seal));
      }
    }
  }

  private void checkSettlements() {
    Map<Long, List<TicketKey>> prizesBySettlement =
        state.prizes().entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    prize -> prize.getValue().settlementId(),
                    Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
    for (Operation<Settlement, Long> operation : history.settlements()) {
      List<TicketKey> winners =
          getTickets(operation.request().drawId()).stream()
              .filter(Ticket::isWinner)
              .map(Ticket::key)
              .toList();
      List<TicketKey> prizes = prizesBySettlement.get(operation.request().settlementId());
      if (!winners.isEmpty()) {
        findings.checkOutcome(operation, prizes != null);
      }
      if (prizes != null) {
        compareRows("prizes of " + operation, winners, prizes);
      }
    }
  }

  private void checkClaims() {
    Set<TicketKey> paidTickets = new HashSet<>();
    for (Operation<Claim, Boolean> operation : history.claims()) {
      Claim claim = operation.request();
      Prize prize = state.prizes().get(claim.ticket());
      long storedClaimId = prize == null ? NONE : prize.claimId();
      if (operation.isCommitted() && !operation.getResponse()) {
        if (storedClaimId == NONE || storedClaimId == claim.claimId()) {
          findings.addViolation(
              Property.VALID_REJECTION,
              "not paid, but the prize ends as %s: %s".formatted(prize, operation));
        }
      } else if (operation.isCommitted() && !paidTickets.add(claim.ticket())) {
        findings.addViolation(Property.SINGLE_SALE, "paid a second time: " + operation);
      } else {
        findings.checkOutcome(operation, storedClaimId == claim.claimId());
      }
    }
  }

  private <T> void compareRows(String name, Collection<T> expected, Collection<T> actual) {
    Map<T, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    surplus.forEach(
        (row, count) -> {
          if (count != 0) {
            findings.addViolation(
                Property.ATOMICITY,
                "%s: %s row %s".formatted(name, count > 0 ? "unexpected" : "missing", row));
          }
        });
  }

  private Stream<Attempt> getCloses(Sale sale) {
    return closesByDraw.getOrDefault(sale.drawId(), List.of()).stream();
  }

  private List<Ticket> getTickets(long drawId) {
    return ticketsByDraw.getOrDefault(drawId, List.of());
  }

  private static <Q, A> List<Operation<Q, A>> selectCommitted(
      Collection<Operation<Q, A>> operations) {
    return operations.stream().filter(Operation::isCommitted).toList();
  }
}
