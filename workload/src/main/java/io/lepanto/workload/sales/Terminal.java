package io.lepanto.workload.sales;

import io.lepanto.client.IdempotentTransaction;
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
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * One terminal: it serves its requests one at a time, on a virtual thread, and records each end. A
 * request that waits behind a slow one keeps its scheduled time, so the wait counts as latency. A
 * request for an unavailable fragment continues in the background, and later ones overtake it.
 */
final class Terminal {
  private static final int MAX_BACKLOG = 4096;
  private static final int MAX_ERROR_LENGTH = 300;

  private final int terminalId;
  private final SalesTransactions transactions;
  private final PurchaseIds purchaseIds;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private volatile boolean sellsClosingDraw;
  private volatile @Nullable TerminalClient client;
  private volatile boolean isAborted;
  private volatile boolean hasKeyAffinity;

  // Guarded by this.
  private final List<Sale> sales = new ArrayList<>();
  private final List<Claim> claims = new ArrayList<>();
  private long droppedPurchaseCount;
  private @Nullable String firstError;
  private boolean isConnected;
  private int unfinishedCount;

  /**
   * Creates a terminal.
   *
   * @param client which the terminal owns, or null if it is not connected yet
   * @param sellsClosingDraw whether to sell for draw 40 until a purchase finds it closed
   */
  Terminal(
      int terminalId,
      @Nullable TerminalClient client,
      SalesTransactions transactions,
      boolean sellsClosingDraw) {
    this.terminalId = terminalId;
    this.client = client;
    this.transactions = transactions;
    this.sellsClosingDraw = sellsClosingDraw;
    isConnected = client != null;
    purchaseIds = new PurchaseIds(terminalId);
  }

  int getIndex() {
    return terminalId - 1;
  }

  synchronized void connect(TerminalClient newClient, boolean usesKeyAffinity) {
    hasKeyAffinity = usesKeyAffinity;
    client = newClient;
    isConnected = true;
  }

  /** Takes no more requests, waits until it has served the others, and closes its connections. */
  void disconnect() {
    synchronized (this) {
      isConnected = false;
      try {
        awaitRequests();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    closeClient();
  }

  /**
   * Never blocks. Returns false if the terminal is disconnected, and drops the request if it is too
   * far behind.
   */
  synchronized boolean submitRequest(Request request) {
    if (request instanceof EndOfSales) {
      requests.add(request);
    } else if (isConnected && requests.size() < MAX_BACKLOG) {
      unfinishedCount++;
      requests.add(request);
    } else if (isConnected) {
      dropRequest(request);
    }
    return isConnected;
  }

  /** Serves requests up to {@link EndOfSales}, and returns the record. It stays connected. */
  Ledger serveRequests() throws InterruptedException {
    while (true) {
      long idleSinceMicros = Timestamps.getCurrentMicros();
      switch (requests.take()) {
        case EndOfSales _ -> {
          awaitRequests();
          return takeLedger();
        }
        case Request request when isAborted -> {
          dropRequest(request);
          finishRequest();
        }
        case PurchaseRequest request -> sellPurchase(request, idleSinceMicros);
        case ClaimRequest request -> claimPrize(request);
      }
    }
  }

  /** Returns and forgets what has been recorded so far. */
  synchronized Ledger takeLedger() {
    List<String> errors = firstError == null ? List.of() : List.of(firstError);
    Ledger ledger =
        new Ledger(List.copyOf(sales), List.copyOf(claims), droppedPurchaseCount, errors);
    sales.clear();
    claims.clear();
    droppedPurchaseCount = 0;
    firstError = null;
    return ledger;
  }

  /** Fails the request in progress and drops the waiting ones. */
  void abortRequests() {
    isAborted = true;
    closeClient();
  }

  private void closeClient() {
    TerminalClient current = client;
    if (current != null) {
      current.close();
    }
  }

  private synchronized void awaitRequests() throws InterruptedException {
    while (unfinishedCount > 0) {
      wait();
    }
  }

  private synchronized void finishRequest() {
    if (--unfinishedCount == 0) {
      notifyAll();
    }
  }

  private synchronized void dropRequest(Request request) {
    if (request instanceof PurchaseRequest) {
      droppedPurchaseCount++;
    }
  }

  private void sellPurchase(PurchaseRequest request, long idleSinceMicros)
      throws InterruptedException {
    long latenessMicros =
        Math.max(
            0,
            Timestamps.getCurrentMicros() - Math.max(request.scheduledMicros(), idleSinceMicros));
    // Two terminals compete for a serial number only if they ask for the same draw.
    boolean isForClosingDraw =
        sellsClosingDraw && request.serialNumber() == Purchase.NO_SERIAL_NUMBER;
    LongPredicate idFilter =
        hasKeyAffinity ? Objects.requireNonNull(client).createLocalKeyFilter() : _ -> true;
    Purchase purchase =
        new Purchase(
            purchaseIds.allocateId(
                TimeUnit.MICROSECONDS.toMillis(request.scheduledMicros()), idFilter),
            isForClosingDraw ? Draws.CLOSING_DRAW : Draws.OPEN_DRAW,
            request.usesAccount(),
            request.serialNumber());
    submitTransaction(
        transactions.createPurchase(purchase),
        outcome -> recordSale(purchase, request.scheduledMicros(), latenessMicros, outcome));
  }

  private synchronized void recordSale(
      Purchase purchase, long scheduledMicros, long latenessMicros, Outcome outcome) {
    long answeredMicros = Timestamps.getCurrentMicros();
    Result result = recordResult(outcome, classifyRejection(purchase, outcome.error()));
    if (result == Result.DRAW_CLOSED) {
      sellsClosingDraw = false;
    }
    sales.add(
        new Sale(
            purchase,
            result,
            scheduledMicros,
            answeredMicros,
            outcome.attemptCount(),
            latenessMicros));
  }

  private void claimPrize(ClaimRequest request) throws InterruptedException {
    AtomicLong paidCents = new AtomicLong(request.ticket().prizeCents());
    submitTransaction(
        SalesTransactions.createClaim(request, paidCents::set),
        outcome -> recordClaim(request, paidCents.get(), outcome));
  }

  private synchronized void recordClaim(ClaimRequest request, long paidCents, Outcome outcome) {
    Result result =
        recordResult(outcome, outcome.error() == null ? Result.ALREADY_CLAIMED : Result.FAILED);
    claims.add(new Claim(request.ticket(), request.claimedAtMicros(), result, paidCents));
  }

  private void submitTransaction(IdempotentTransaction transaction, Consumer<Outcome> recorder)
      throws InterruptedException {
    Objects.requireNonNull(client)
        .submitTransaction(transaction)
        .exceptionally(failure -> new Outcome(Outcome.Status.UNKNOWN, new SQLException(failure), 0))
        .thenAccept(recorder)
        .whenComplete((_, _) -> finishRequest());
  }

  private synchronized Result recordResult(Outcome outcome, Result resultIfRejected) {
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
