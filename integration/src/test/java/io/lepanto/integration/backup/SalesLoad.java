package io.lepanto.integration.backup;

import static io.lepanto.integration.Jdbc.executeSql;

import io.lepanto.cli.cluster.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Terminals that sell tickets until closed. Each purchase also debits an account on another
 * fragment, so only a consistent snapshot has balances that match its purchases.
 */
final class SalesLoad implements AutoCloseable {
  static final int ACCOUNT_COUNT = 50;
  static final String SCHEMA =
      """
      CREATE TABLE accounts (id bigint PRIMARY KEY, spent bigint NOT NULL);
      CREATE TABLE purchases (id bigint PRIMARY KEY, account_id bigint NOT NULL, receipt bytea);
      INSERT INTO accounts SELECT n, 0 FROM generate_series(0, %d) AS n"""
          .formatted(ACCOUNT_COUNT - 1);

  private static final int TERMINAL_COUNT = 4;

  private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastId = new AtomicLong();
  private final ExecutorService terminals = Executors.newFixedThreadPool(TERMINAL_COUNT);
  private volatile boolean isClosed;

  SalesLoad(LocalCluster cluster, int gatewayNodeId) {
    for (int index = 0; index < TERMINAL_COUNT; index++) {
      terminals.execute(() -> sellTickets(cluster, gatewayNodeId));
    }
  }

  Set<Long> getAcknowledgedIds() {
    return Set.copyOf(acknowledgedIds);
  }

  void awaitPurchases(int count) throws InterruptedException {
    int expectedCount = acknowledgedIds.size() + count;
    while (acknowledgedIds.size() < expectedCount) {
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    terminals.close();
  }

  private void sellTickets(LocalCluster cluster, int gatewayNodeId) {
    while (!isClosed) {
      try (Connection connection = cluster.openConnection(gatewayNodeId)) {
        while (!isClosed) {
          long id = lastId.incrementAndGet();
          executeSql(
              connection,
              """
              INSERT INTO purchases VALUES (%d, %d, repeat('r', 2000)::bytea);
              UPDATE accounts SET spent = spent + 1 WHERE id = %2$d"""
                  .formatted(id, id % ACCOUNT_COUNT));
          acknowledgedIds.add(id);
        }
      } catch (SQLException | IOException _) {
        // A purchase that a failure interrupts is not acknowledged.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      }
    }
  }
}
