package io.lepanto.workload.sales;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.TerminalClient;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sql.ServerDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Terminals in this process, and the thread that hands them their customers on schedule. */
final class LocalTerminals implements TerminalGroup {
  /** Every fourth terminal sells for draw 40 until it closes. */
  private static final int CLOSING_DRAW_PERIOD = 4;

  /** Logins have threads of their own, since a queue of them would hold up the purchases. */
  private static final int LOGIN_THREAD_COUNT = 4 * Runtime.getRuntime().availableProcessors();

  private static final int MANY_TERMINALS = 5000;
  private static final int MAX_REDIRECT_COUNT = 1000;

  private final ClusterEndpoints endpoints;
  private final SalesOptions options;
  private final Part part;
  private final List<Terminal> terminals = new ArrayList<>();
  private final List<Future<Ledger>> terminalLedgers = new ArrayList<>();
  private final Thread dispatcher;
  private volatile boolean isStopping;

  LocalTerminals(ServerDatabase database, Dataset dataset, SalesOptions options, Part part) {
    endpoints =
        limitStatementCache(database.getEndpoints(), options)
            .withProperty("sslfactory", SharedTlsFactory.class.getName());
    KeyDerivationCache.installCache();
    this.part = part;
    this.options = options;
    SalesTransactions transactions =
        new SalesTransactions(database.getDialect(), dataset, options.receiptBytes());
    for (int index = part.index(); index < options.terminalCount(); index += part.count()) {
      // Whole rounds of nodes, so that the race reaches every node.
      boolean sellsClosingDraw =
          database.getDialect().isSerializable()
              && index / part.count() / database.getNodeCount() % CLOSING_DRAW_PERIOD == 0;
      terminals.add(new Terminal(index + 1, null, transactions, sellsClosingDraw));
    }
    ArrivalSchedule schedule =
        new ArrivalSchedule(
            dataset.getParameters().seed(),
            options,
            part,
            terminals.size(),
            WinningTicket.findWinners(dataset, part));
    dispatcher =
        Thread.ofPlatform().name("arrivals").daemon().unstarted(() -> dispatchArrivals(schedule));
  }

  @Override
  public void connectTerminals() throws SQLException, InterruptedException {
    AtomicReference<@Nullable SQLException> failure = new AtomicReference<>();
    AtomicInteger connectedCount = new AtomicInteger();
    List<Callable<Boolean>> logins = new ArrayList<>();
    for (Terminal terminal : terminals) {
      logins.add(
          () -> {
            try {
              if (failure.get() == null) {
                terminal.connect(
                    TerminalClient.openClient(
                        endpoints, getClientIndex(terminal), options.retryPolicy()),
                    options.hasKeyAffinity());
                connectedCount.incrementAndGet();
              }
            } catch (SQLException error) {
              failure.compareAndSet(null, error);
            }
            return true;
          });
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(LOGIN_THREAD_COUNT)) {
      executor.invokeAll(
          terminals.stream().map(terminal -> Executors.callable(terminal::disconnect)).toList());
      executor.invokeAll(logins);
    }
    SQLException error = failure.get();
    if (connectedCount.get() < terminals.size()) {
      throw new SQLException(
          "only %d terminals could connect: %s".formatted(connectedCount.get(), error),
          error == null ? null : error.getSQLState(),
          error);
    }
  }

  @Override
  public void startArrivals() {
    for (Terminal terminal : terminals) {
      FutureTask<Ledger> task = new FutureTask<>(terminal::serveRequests);
      terminalLedgers.add(task);
      Thread.startVirtualThread(task);
    }
    dispatcher.start();
  }

  @Override
  public Ledger takeLedger() {
    return Ledger.mergeLedgers(terminals.stream().map(Terminal::takeLedger).toList());
  }

  @Override
  public Ledger stopSales(Duration drainTimeout) throws InterruptedException {
    stopArrivals();
    CompletableFuture<Void> abortion =
        CompletableFuture.runAsync(
            this::close,
            CompletableFuture.delayedExecutor(drainTimeout.toMillis(), TimeUnit.MILLISECONDS));
    List<Ledger> ledgers = new ArrayList<>();
    try {
      for (Future<Ledger> ledger : terminalLedgers) {
        ledgers.add(ledger.get());
      }
    } catch (ExecutionException error) {
      throw new IllegalStateException("a terminal failed", error);
    } finally {
      abortion.cancel(false);
      // Closing thousands of connections any earlier would delay the last purchases.
      close();
    }
    return Ledger.mergeLedgers(ledgers);
  }

  @Override
  public void close() {
    stopArrivals();
    terminals.forEach(Terminal::abortRequests);
  }

  /**
   * The driver caches each shape of purchase on each connection. A terminal that sells less than
   * once a second would spend minutes filling that cache, and the collector would copy all of it.
   * Such a terminal sends its statements' text every time, which costs the node a lookup.
   */
  private static ClusterEndpoints limitStatementCache(
      ClusterEndpoints endpoints, SalesOptions options) {
    return options.rate() >= options.terminalCount() || options.terminalCount() < MANY_TERMINALS
        ? endpoints
        : endpoints
            .withProperty("prepareThreshold", "0")
            .withProperty("preparedStatementCacheQueries", "0");
  }

  /** Spreads the terminals of every part over all nodes, whatever the number of parts. */
  private int getClientIndex(Terminal terminal) {
    return terminal.getIndex() / part.count() + part.index();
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
          schedule.emitRequests(scheduledMicros, this::submitRequest);
          scheduledMicros = startMicros + schedule.advanceMicros();
        }
      }
    } finally {
      terminals.forEach(terminal -> terminal.submitRequest(new Request.EndOfSales()));
    }
  }

  /** A customer of a disconnected terminal goes to another, so that the rate holds. */
  private void submitRequest(Request request, int terminalIndex) {
    Terminal terminal = terminals.get(terminalIndex);
    for (int count = 0; !terminal.submitRequest(request) && count < MAX_REDIRECT_COUNT; count++) {
      terminal = terminals.get(ThreadLocalRandom.current().nextInt(terminals.size()));
    }
  }
}
