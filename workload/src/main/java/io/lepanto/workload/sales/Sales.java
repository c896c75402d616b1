package io.lepanto.workload.sales;

import io.lepanto.client.TerminalClient;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sql.ServerDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The terminals of one process, and the thread that hands them their customers on schedule. */
public final class Sales implements AutoCloseable {
  /** Every fourth terminal sells for draw 40 until it closes. */
  private static final int CLOSING_DRAW_PERIOD = 4;

  private static final int MAX_ERROR_COUNT = 5;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  private final List<Terminal> terminals;
  private final List<Future<Ledger>> terminalLedgers = new ArrayList<>();
  private final Thread dispatcher;
  private volatile boolean isStopping;

  private Sales(List<Terminal> terminals, ArrivalSchedule schedule) {
    this.terminals = terminals;
    for (Terminal terminal : terminals) {
      FutureTask<Ledger> task = new FutureTask<>(terminal::serveRequests);
      terminalLedgers.add(task);
      Thread.startVirtualThread(task);
    }
    dispatcher =
        Thread.ofPlatform().name("arrivals").daemon().unstarted(() -> dispatchArrivals(schedule));
  }

  /** Connects the terminals of {@code part}, and returns once they have started to sell. */
  public static Sales startSales(
      ServerDatabase database, Dataset dataset, SalesOptions options, Part part)
      throws SQLException {
    DatasetParameters.checkRange("parts", part.count(), 1, options.terminalCount());
    List<WinningTicket> winners = WinningTicket.findWinners(dataset, part);
    List<Terminal> terminals = connectTerminals(database, dataset, options, part);
    long seed = dataset.getParameters().seed();
    Sales sales =
        new Sales(terminals, new ArrivalSchedule(seed, options, part, terminals.size(), winners));
    sales.dispatcher.start();
    return sales;
  }

  /** Ends the arrivals, and waits until the terminals have served their backlog or timed out. */
  public Ledger stopSales() throws InterruptedException {
    stopArrivals();
    CompletableFuture<Void> abortion =
        CompletableFuture.runAsync(
            this::close,
            CompletableFuture.delayedExecutor(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    List<Ledger> ledgers = new ArrayList<>();
    try {
      for (Future<Ledger> ledger : terminalLedgers) {
        ledgers.add(ledger.get());
      }
    } catch (ExecutionException error) {
      throw new IllegalStateException("a terminal failed", error);
    } finally {
      abortion.cancel(false);
    }
    return new Ledger(
        ledgers.stream().flatMap(ledger -> ledger.sales().stream()).toList(),
        ledgers.stream().flatMap(ledger -> ledger.claims().stream()).toList(),
        ledgers.stream().mapToLong(Ledger::droppedPurchaseCount).sum(),
        ledgers.stream()
            .flatMap(ledger -> ledger.errors().stream())
            .distinct()
            .limit(MAX_ERROR_COUNT)
            .toList());
  }

  /** Ends the sales at once, without waiting for answers. */
  @Override
  public void close() {
    stopArrivals();
    terminals.forEach(Terminal::abortRequests);
  }

  private void stopArrivals() {
    isStopping = true;
    LockSupport.unpark(dispatcher);
  }

  private void dispatchArrivals(ArrivalSchedule schedule) {
    try {
      long startMicros = Timestamps.getCurrentMicros();
      long scheduledMicros = startMicros + schedule.advanceMicros();
      while (!isStopping) {
        long waitMicros = scheduledMicros - Timestamps.getCurrentMicros();
        if (waitMicros > 0) {
          LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(waitMicros));
        } else {
          schedule.emitRequests(
              scheduledMicros, (request, index) -> terminals.get(index).submitRequest(request));
          scheduledMicros = startMicros + schedule.advanceMicros();
        }
      }
    } finally {
      terminals.forEach(terminal -> terminal.submitRequest(new Request.EndOfSales()));
    }
  }

  private static List<Terminal> connectTerminals(
      ServerDatabase database, Dataset dataset, SalesOptions options, Part part)
      throws SQLException {
    SalesTransactions transactions =
        new SalesTransactions(database.getDialect(), dataset, options.receiptBytes());
    Queue<Terminal> terminals = new ConcurrentLinkedQueue<>();
    AtomicReference<@Nullable SQLException> failure = new AtomicReference<>();
    int threadCount = 2 * Runtime.getRuntime().availableProcessors();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = part.index(); index < options.terminalCount(); index += part.count()) {
        int terminalIndex = index;
        // Whole rounds of nodes, so that the race reaches every node.
        boolean sellsClosingDraw =
            database.getDialect().isSerializable()
                && terminalIndex / database.getNodeCount() % CLOSING_DRAW_PERIOD == 0;
        executor.execute(
            () -> {
              try {
                if (failure.get() == null) {
                  TerminalClient client =
                      TerminalClient.openClient(
                          database.getEndpoints(), terminalIndex, options.retryPolicy());
                  terminals.add(
                      new Terminal(terminalIndex + 1, client, transactions, sellsClosingDraw));
                }
              } catch (SQLException error) {
                failure.compareAndSet(null, error);
              }
            });
      }
    }
    SQLException error = failure.get();
    if (error != null) {
      terminals.forEach(Terminal::abortRequests);
      throw new SQLException(
          "only %d terminals could connect: %s".formatted(terminals.size(), error.getMessage()),
          error.getSQLState(),
          error);
    }
    return List.copyOf(terminals);
  }
}
