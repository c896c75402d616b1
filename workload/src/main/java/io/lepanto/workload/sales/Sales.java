package io.lepanto.workload.sales;

import com.sun.management.UnixOperatingSystemMXBean;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.sql.ServerDatabase;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * The sales of one {@link Part}. If its connections exceed what one process may open, child
 * processes divide its terminals among themselves.
 */
public final class Sales implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  /** Keeps the heap of a process, and so its collector's pauses, small. */
  private static final int MAX_PROCESS_CONNECTIONS = 16_000;

  @FunctionalInterface
  private interface GroupTask<T> {
    T runTask(TerminalGroup group) throws SQLException, InterruptedException;
  }

  private final List<TerminalGroup> groups = new CopyOnWriteArrayList<>();

  private Sales() {}

  /** Returns sales without any terminal. */
  public static Sales createEmpty() {
    return new Sales();
  }

  /** Connects the terminals of {@code part}, and returns once they have started to sell. */
  public static Sales startSales(
      ServerDatabase database, Dataset dataset, SalesOptions options, Part part)
      throws SQLException, InterruptedException {
    return startSales(database, dataset, options, part, countProcesses(options, part) > 1);
  }

  /** If {@code usesChildProcesses}, no terminal shares its heap and threads with the caller. */
  public static Sales startSales(
      ServerDatabase database,
      Dataset dataset,
      SalesOptions options,
      Part part,
      boolean usesChildProcesses)
      throws SQLException, InterruptedException {
    int processCount = usesChildProcesses ? Math.max(2, countProcesses(options, part)) : 1;
    DatasetParameters.checkRange("parts", part.count(), 1, options.terminalCount() / processCount);
    ServerDatabase terminalDatabase = database.logInAsTerminal();
    Sales sales = new Sales();
    try {
      for (int index = 0; index < processCount; index++) {
        Part share = new Part(part.index() + index * part.count(), processCount * part.count());
        sales.groups.add(
            processCount == 1
                ? new LocalTerminals(terminalDatabase, dataset, options, share)
                : new TerminalProcess(terminalDatabase, dataset, options, share, processCount));
      }
      sales.reconnectTerminals();
      for (TerminalGroup group : sales.groups) {
        group.startArrivals();
      }
      return sales;
    } catch (SQLException | InterruptedException | RuntimeException error) {
      sales.close();
      throw error;
    }
  }

  /**
   * Closes the connections of all terminals at once, and returns when all have logged in again.
   * Meanwhile their customers go to connected terminals.
   */
  public void reconnectTerminals() throws SQLException, InterruptedException {
    runInParallel(
        group -> {
          group.connectTerminals();
          return true;
        });
  }

  /** Returns what the terminals have recorded so far, which no later ledger contains. */
  public Ledger takeLedger() throws SQLException, InterruptedException {
    return Ledger.mergeLedgers(runInParallel(TerminalGroup::takeLedger));
  }

  /** Ends the arrivals, and waits until the terminals have served their backlog or timed out. */
  public Ledger stopSales() throws SQLException, InterruptedException {
    return Ledger.mergeLedgers(runInParallel(group -> group.stopSales(DRAIN_TIMEOUT)));
  }

  /** Ends the sales at once, without waiting for answers. */
  @Override
  public void close() {
    groups.forEach(TerminalGroup::close);
  }

  private <T> List<T> runInParallel(GroupTask<T> task) throws SQLException, InterruptedException {
    List<FutureTask<T>> futures = new ArrayList<>();
    for (TerminalGroup group : groups) {
      futures.add(new FutureTask<>(() -> task.runTask(group)));
      Thread.ofPlatform().name("terminal-group").daemon().start(futures.getLast());
    }
    List<T> results = new ArrayList<>();
    try {
      for (FutureTask<T> future : futures) {
        results.add(future.get());
      }
    } catch (ExecutionException error) {
      if (error.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw new IllegalStateException("a group of terminals failed", error);
    }
    return results;
  }

  private static int countProcesses(SalesOptions options, Part part) {
    int connectionCount =
        Math.ceilDiv(options.terminalCount(), part.count())
            * (options.retryPolicy().hasStandby() ? 2 : 1);
    return Math.ceilDiv(connectionCount, getConnectionLimit());
  }

  /** Leaves a fifth of the file descriptors for logins in progress and for everything else. */
  private static int getConnectionLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? Math.clamp(system.getMaxFileDescriptorCount() * 4 / 5, 2, MAX_PROCESS_CONNECTIONS)
        : MAX_PROCESS_CONNECTIONS;
  }
}
