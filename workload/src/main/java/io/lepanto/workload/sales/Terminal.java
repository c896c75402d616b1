package io.lepanto.workload.sales;

import io.lepanto.client.Outcome;
import io.lepanto.client.TerminalClient;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sales.Ledger.Claim;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sales.Request.ClaimRequest;
import io.lepanto.workload.sales.Request.EndOfSales;
import io.lepanto.workload.sales.Request.PurchaseRequest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * One terminal: it serves its requests one at a time, on a virtual thread, and records each end. A
 * request that waits behind a slow one keeps its scheduled time, so the wait counts as latency.
 */
final class Terminal {
  private static final int MAX_BACKLOG = 4096;
  private static final int MAX_ERROR_LENGTH = 300;

  private final TerminalClient client;
  private final SalesTransactions transactions;
  private final PurchaseIds purchaseIds;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final List<Sale> sales = new ArrayList<>();
  private final List<Claim> claims = new ArrayList<>();
  private final AtomicLong droppedPurchaseCount = new AtomicLong();
  private @Nullable String firstError;
  private boolean sellsClosingDraw;
  private volatile boolean isAborted;

  /**
   * Creates a terminal, which owns {@code client}.
   *
   * @param sellsClosingDraw whether to sell for draw 40 until a purchase finds it closed
   */
  Terminal(
      int terminalId,
      TerminalClient client,
      SalesTransactions transactions,
      boolean sellsClosingDraw) {
    this.client = client;
    this.transactions = transactions;
    this.sellsClosingDraw = sellsClosingDraw;
    purchaseIds = new PurchaseIds(terminalId);
  }

  /** Never blocks. Drops the request if the terminal is too far behind. */
  void submitRequest(Request request) {
    if (request instanceof EndOfSales || requests.size() < MAX_BACKLOG) {
      requests.add(request);
    } else {
      dropRequest(request);
    }
  }

  /** Serves requests up to {@link EndOfSales}, then disconnects and returns the record. */
  Ledger serveRequests() throws InterruptedException {
    try (client) {
      while (true) {
        switch (requests.take()) {
          case EndOfSales _ -> {
            List<String> errors = firstError == null ? List.of() : List.of(firstError);
            return new Ledger(sales, claims, droppedPurchaseCount.get(), errors);
          }
          case Request request when isAborted -> dropRequest(request);
          case PurchaseRequest request -> sellPurchase(request);
          case ClaimRequest request -> claimPrize(request);
        }
      }
    }
  }

  /** Fails the request in progress and drops the waiting ones. */
  void abortRequests() {
    isAborted = true;
    client.close();
  }

  private void dropRequest(Request request) {
    if (request instanceof PurchaseRequest) {
      droppedPurchaseCount.incrementAndGet();
    }
  }

  private void sellPurchase(PurchaseRequest request) throws InterruptedException {
    // Two terminals compete for a serial number only if they ask for the same draw.
    boolean isForClosingDraw =
        sellsClosingDraw && request.serialNumber() == Purchase.NO_SERIAL_NUMBER;
    Purchase purchase =
        new Purchase(
            purchaseIds.allocateId(TimeUnit.MICROSECONDS.toMillis(request.scheduledMicros())),
            isForClosingDraw ? Draws.CLOSING_DRAW : Draws.OPEN_DRAW,
            request.usesAccount(),
            request.serialNumber());
    Outcome outcome = client.runTransaction(transactions.createPurchase(purchase));
    long answeredMicros = Timestamps.getCurrentMicros();
    Result result = recordResult(outcome, classifyRejection(purchase, outcome.error()));
    sellsClosingDraw &= result != Result.DRAW_CLOSED;
    sales.add(
        new Sale(
            purchase, result, request.scheduledMicros(), answeredMicros, outcome.attemptCount()));
  }

  private void claimPrize(ClaimRequest request) throws InterruptedException {
    AtomicLong paidCents = new AtomicLong(request.ticket().prizeCents());
    Outcome outcome = client.runTransaction(SalesTransactions.createClaim(request, paidCents::set));
    Result result =
        recordResult(outcome, outcome.error() == null ? Result.ALREADY_CLAIMED : Result.FAILED);
    claims.add(new Claim(request.ticket(), request.claimedAtMicros(), result, paidCents.get()));
  }

  private Result recordResult(Outcome outcome, Result resultIfRejected) {
    Result result =
        switch (outcome.status()) {
          case COMMITTED -> Result.COMMITTED;
          case REJECTED -> resultIfRejected;
          case UNAVAILABLE -> Result.FAILED;
          case UNKNOWN -> Result.UNKNOWN;
        };
    if (result.isFailure() && firstError == null) {
      SQLException error = outcome.error();
      String message = error == null ? "timeout" : error.getSQLState() + " " + error.getMessage();
      firstError =
          message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH)).replace('\n', ' ');
    }
    return result;
  }

  static Result classifyRejection(Purchase purchase, @Nullable SQLException error) {
    if (error == null) {
      return Result.FAILED;
    }
    return switch (Objects.requireNonNullElse(error.getSQLState(), "")) {
      case "23502" -> purchase.drawId() == Draws.CLOSING_DRAW ? Result.DRAW_CLOSED : Result.FAILED;
      case "23514" -> purchase.usesAccount() ? Result.INSUFFICIENT_BALANCE : Result.FAILED;
      // Citus appends a shard id to the constraint's name.
      case "23505" ->
          getConstraintName(error).startsWith("raffle_entries_pkey")
              ? Result.SERIAL_NUMBER_SOLD
              : Result.FAILED;
      default -> Result.FAILED;
    };
  }

  private static String getConstraintName(SQLException error) {
    ServerErrorMessage message =
        error instanceof PSQLException serverError ? serverError.getServerErrorMessage() : null;
    return message == null ? "" : Objects.requireNonNullElse(message.getConstraint(), "");
  }
}
