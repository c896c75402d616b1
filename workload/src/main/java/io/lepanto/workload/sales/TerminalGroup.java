package io.lepanto.workload.sales;

import java.sql.SQLException;
import java.time.Duration;

/** The terminals that one process runs. They start disconnected. One thread at a time calls it. */
interface TerminalGroup extends AutoCloseable {
  /** Closes the connections of all terminals, and then connects them. */
  void connectTerminals() throws SQLException, InterruptedException;

  void startArrivals() throws SQLException;

  /** Returns what has been recorded so far, which no later ledger contains. */
  Ledger takeLedger() throws SQLException;

  /**
   * Ends the arrivals, and waits until the backlog is served or {@code drainTimeout} has passed.
   */
  Ledger stopSales(Duration drainTimeout) throws SQLException, InterruptedException;

  /** Ends the sales at once, without waiting for answers. Any thread may call it. */
  @Override
  void close();
}
