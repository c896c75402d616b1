package io.lepanto.workload.sales;

import io.lepanto.client.ErrorClass;
import io.lepanto.client.IdempotentTransaction;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.PurchaseIds;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sales.Ledger.Sale;
import io.lepanto.workload.sales.Request.ClaimRequest;
import io.lepanto.workload.sales.Request.PurchaseRequest;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sells for the open draw as an application server would: any idle pgjdbc connection of a pool
 * takes the next arrival, whichever node holds its key. Conflicts are retried, a refusal is
 * recorded as {@link Result#FAILED}, and any other unexpected error ends the run. Latency counts
 * from the scheduled time.
 */
final class PooledSales {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);
  private static final long MAX_BACKOFF_MICROS = 20_000;
  private static final int LOGIN_THREAD_COUNT = 16;

  private final ServerDatabase database;
  private final SalesOptions options;
  private final SalesTransactions transactions;

  // Guarded by this.
  private final ArrivalSchedule schedule;
  private final Queue<Request> dueRequests = new ArrayDeque<>();
  private long startMicros;
  private long endMicros;

  PooledSales(ServerDatabase database, Dataset dataset, SalesOptions options) {
    this.database = database;
    this.options = options;
    KeyDerivationCache.installCache();
    transactions = new SalesTransactions(database.getDialect(), dataset, options.receiptBytes());
    schedule =
        new ArrivalSchedule(
            dataset.getParameters().seed(),
            options,
            Part.WHOLE,
            options.terminalCount(),
            WinningTicket.findWinners(dataset, Part.WHOLE));
  }

  /**
   * Sells for the warm-up and then for {@code duration}, and returns every purchase that was sent.
   * Arrivals that no connection has taken by then are dropped.
   *
   * @param onWarmedUp runs on the calling thread at the end of the warm-up
   */
  List<Sale> sellTickets(Duration duration, Runnable onWarmedUp)
      throws SQLException, InterruptedException {
    List<Connection> connections = new CopyOnWriteArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      openConnections(connections);
      startSchedule(options.warmUp().plus(duration));
      List<Future<List<Sale>>> results = new ArrayList<>();
      for (Connection connection : connections) {
        PurchaseIds purchaseIds = new PurchaseIds(results.size() + 1);
        results.add(executor.submit(() -> serveRequests(connection, purchaseIds)));
      }
      Thread.sleep(options.warmUp());
      onWarmedUp.run();
      List<Sale> sales = new ArrayList<>();
      for (Future<List<Sale>> result : results) {
        sales.addAll(result.get());
      }
      return sales;
    } catch (ExecutionException error) {
      throw new SQLException("a connection failed: " + error.getCause(), error);
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  synchronized long getEndMicros() {
    return endMicros;
  }

  /** Adds every connection that opens to {@code connections}, even if another fails. */
  private void openConnections(List<Connection> connections)
      throws ExecutionException, InterruptedException {
    List<Callable<Boolean>> logins = new ArrayList<>();
    while (logins.size() < options.terminalCount()) {
      int nodeIndex = logins.size() % database.getNodeCount();
      logins.add(
          () ->
              connections.add(
                  database
                      .getEndpoints()
                      .openConnection(nodeIndex, CONNECT_TIMEOUT, RESPONSE_TIMEOUT)));
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(LOGIN_THREAD_COUNT)) {
      for (Future<Boolean> login : executor.invokeAll(logins)) {
        login.get();
      }
    }
  }

  private synchronized void startSchedule(Duration duration) {
    startMicros = Timestamps.getCurrentMicros();
    endMicros = startMicros + TimeUnit.MICROSECONDS.convert(duration);
  }

  /** Returns the next request, which may be scheduled in the future, or null at the end. */
  private synchronized @Nullable Request takeRequest() {
    while (dueRequests.isEmpty()) {
      long scheduledMicros = startMicros + schedule.advanceMicros();
      if (Math.max(scheduledMicros, Timestamps.getCurrentMicros()) > endMicros) {
        return null;
      }
      schedule.emitRequests(scheduledMicros, (request, _) -> dueRequests.add(request));
    }
    return dueRequests.remove();
  }

  private List<Sale> serveRequests(Connection connection, PurchaseIds purchaseIds)
      throws SQLException {
    List<Sale> sales = new ArrayList<>();
    for (Request request = takeRequest(); request != null; request = takeRequest()) {
      if (request instanceof PurchaseRequest purchaseRequest) {
        sales.add(sellPurchase(connection, purchaseIds, purchaseRequest));
      } else if (request instanceof ClaimRequest claim) {
        waitUntil(claim.claimedAtMicros());
        try {
          runTransaction(connection, SalesTransactions.createClaim(claim, _ -> {}));
        } catch (SQLException error) {
          if (!isRefusal(error)) {
            throw error;
          }
        }
      }
    }
    return sales;
  }

  private Sale sellPurchase(Connection connection, PurchaseIds purchaseIds, PurchaseRequest request)
      throws SQLException {
    Purchase purchase =
        new Purchase(
            purchaseIds.allocateId(TimeUnit.MICROSECONDS.toMillis(request.scheduledMicros())),
            Draws.OPEN_DRAW,
            request.usesAccount(),
            request.serialNumber());
    IdempotentTransaction transaction = transactions.createPurchase(purchase);
    waitUntil(request.scheduledMicros());
    Result result = Result.COMMITTED;
    try {
      runTransaction(connection, transaction);
    } catch (SQLException error) {
      result = Terminal.classifyRejection(purchase, error);
      if (result.isFailure() && !isRefusal(error)) {
        throw error;
      }
    }
    return new Sale(
        purchase, result, request.scheduledMicros(), Timestamps.getCurrentMicros(), 1, 0);
  }

  private void runTransaction(Connection connection, IdempotentTransaction transaction)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + RESPONSE_TIMEOUT.toNanos();
    for (long backoffMicros = 0; ; backoffMicros += 500) {
      try {
        transaction.applyChanges(connection);
        return;
      } catch (SQLException error) {
        if (database.getDialect().usesTransactionBlocks() && !connection.isClosed()) {
          Database.executeStatements(connection, List.of("ROLLBACK"));
        }
        if (ErrorClass.classifyError(error) != ErrorClass.CONFLICT
            || System.nanoTime() - deadlineNanos > 0) {
          throw error;
        }
        waitUntil(Timestamps.getCurrentMicros() + Math.min(backoffMicros, MAX_BACKOFF_MICROS));
      }
    }
  }

  private static boolean isRefusal(SQLException error) {
    return ErrorClass.classifyError(error) == ErrorClass.UNAVAILABLE;
  }

  private static void waitUntil(long epochMicros) {
    for (long waitMicros = epochMicros - Timestamps.getCurrentMicros();
        waitMicros > 0;
        waitMicros = epochMicros - Timestamps.getCurrentMicros()) {
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(waitMicros));
    }
  }
}
