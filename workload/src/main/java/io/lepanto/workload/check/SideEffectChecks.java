package io.lepanto.workload.check;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sales.Ledger.Claim;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sales.Purchase;
import io.lepanto.workload.sales.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks the tables that sales update beside {@code purchases} and {@code tickets}: each holds
 * exactly the effects of the committed requests, and justifies every rejection.
 */
record SideEffectChecks(
    TableContents tables, Dataset dataset, List<Sale> sales, List<Purchase> committedPurchases) {
  CheckResult checkRaffleEntries() {
    Check check = new Check("raffle_entries");
    Map<List<Object>, Object> expected = new HashMap<>();
    for (Purchase purchase : committedPurchases) {
      if (purchase.isRaffle()
          && expected.put(getRaffleKey(purchase), purchase.purchaseId()) != null) {
        check.addViolation("raffle entry %s was sold twice".formatted(getRaffleKey(purchase)));
      }
    }
    findRejected(Result.SERIAL_NUMBER_SOLD)
        .map(SideEffectChecks::getRaffleKey)
        .filter(key -> !expected.containsKey(key))
        .forEach(key -> check.addViolation("unsold raffle entry %s was refused".formatted(key)));
    compareValues(check, expected, readValues(check, "read_raffle_entries"));
    return check.getResult();
  }

  CheckResult checkBalances() {
    Check check = new Check("account_balances");
    Players players = dataset.getPlayers();
    Map<List<Object>, Long> expected = new HashMap<>();
    for (int accountIndex = 0; accountIndex < players.getAccountCount(); accountIndex++) {
      long balanceCents = Players.getOpeningBalanceCents(accountIndex);
      if (balanceCents != Players.USUAL_BALANCE_CENTS) {
        expected.put(List.of(players.getAccountPlayerId(accountIndex)), balanceCents);
      }
    }
    for (Purchase purchase : committedPurchases) {
      if (purchase.usesAccount()) {
        PurchaseBatch rows = purchase.generateRows(dataset);
        expected.put(
            List.of(rows.getPlayerId(0)), getBalanceCents(expected, rows) - rows.getAmountCents(0));
      }
    }
    // Balances only fall, so a justified rejection is still justified at the end.
    findRejected(Result.INSUFFICIENT_BALANCE)
        .map(purchase -> purchase.generateRows(dataset))
        .filter(rows -> getBalanceCents(expected, rows) >= rows.getAmountCents(0))
        .forEach(
            rows ->
                check.addViolation(
                    "purchase %d was refused despite its balance"
                        .formatted(rows.getPurchaseId(0))));
    compareValues(check, expected, readValues(check, "read_balances"));
    return check.getResult();
  }

  CheckResult checkClaims(List<Claim> claims) {
    Check check = new Check("prize_claims");
    Map<List<Object>, Object> actual = readValues(check, "read_claims");
    Map<List<Object>, Object> expected = new HashMap<>();
    for (Claim claim : claims) {
      List<Object> key = List.of(claim.ticket().purchaseId(), (long) claim.ticket().lineNumber());
      Object claimedAt = Timestamps.convertToDateTime(claim.claimedAtMicros());
      boolean isPaid =
          claim.result() == Result.COMMITTED
              || (claim.result() == Result.UNKNOWN && claimedAt.equals(actual.get(key)));
      if (isPaid && expected.put(key, claimedAt) != null) {
        check.addViolation("ticket %s was paid twice".formatted(key));
      }
      if (claim.paidCents() != claim.ticket().prizeCents()) {
        check.addViolation(
            "ticket %s: expected a prize of %d cents, got %d"
                .formatted(key, claim.ticket().prizeCents(), claim.paidCents()));
      }
      if (claim.result() == Result.ALREADY_CLAIMED && !actual.containsKey(key)) {
        check.addViolation("unclaimed ticket %s was refused".formatted(key));
      }
    }
    compareValues(check, expected, actual);
    return check.getResult();
  }

  private Stream<Purchase> findRejected(Result reason) {
    return sales.stream().filter(sale -> sale.result() == reason).map(Sale::purchase);
  }

  /** Returns the last column of each row, keyed by the other columns. */
  private Map<List<Object>, Object> readValues(Check check, String queryName) {
    Map<List<Object>, Object> values = new HashMap<>();
    for (List<Object> row : tables.getResult(queryName).rows()) {
      if (values.put(row.subList(0, row.size() - 1), row.getLast()) != null) {
        check.addViolation("row %s repeats a primary key".formatted(row));
      }
    }
    return values;
  }

  private static void compareValues(
      Check check, Map<List<Object>, ?> expected, Map<List<Object>, ?> actual) {
    Set<List<Object>> keys = new HashSet<>(expected.keySet());
    keys.addAll(actual.keySet());
    for (List<Object> key : keys) {
      if (!Objects.equals(expected.get(key), actual.get(key))) {
        check.addViolation(
            "key %s: expected %s, got %s".formatted(key, expected.get(key), actual.get(key)));
      }
    }
  }

  private static List<Object> getRaffleKey(Purchase purchase) {
    return List.of((long) purchase.drawId(), purchase.serialNumber());
  }

  private static long getBalanceCents(Map<List<Object>, Long> balances, PurchaseBatch rows) {
    return balances.getOrDefault(List.of(rows.getPlayerId(0)), Players.USUAL_BALANCE_CENTS);
  }
}
