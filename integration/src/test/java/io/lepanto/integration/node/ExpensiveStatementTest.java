package io.lepanto.integration.node;

import static io.lepanto.integration.Jdbc.assertFails;
import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import io.lepanto.integration.Conditions;
import io.lepanto.server.ResourceLimits;
import io.lepanto.server.WarmUpScope;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@link ExpensiveStatements} from several clients beside purchases and monitoring. The system
 * properties for longer runs are in docs/memory.md.
 */
class ExpensiveStatementTest {
  private static final int NODE_COUNT = 3;
  private static final int ANALYST_COUNT = 6;
  private static final long FIRST_SEED = Long.getLong("lepanto.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("lepanto.seedCount", 60);
  private static final long TIMEOUT_MILLIS = Long.getLong("lepanto.timeoutMillis", 3000);
  private static final int FETCHED_ROW_COUNT = 2;
  private static final String SUCCESS = "00000";

  /** Out of memory, a program limit, too complex, too many columns or arguments, and a timeout. */
  private static final Set<String> RESOURCE_ERRORS =
      Set.of("53200", "54000", "54001", "54011", "54023", "57014");

  /** Generated text is not always a valid array, pattern or number. */
  private static final String DATA_ERROR_CLASS = "22";

  /** With the default suspicion timeout, a busy machine may cause a failover at any time. */
  private static final Set<String> FAILOVER_ERRORS = Set.of("40001", "40003", "57P03");

  private final AtomicLong nextSeed = new AtomicLong(FIRST_SEED);
  private final Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();
  private final Queue<String> unexpectedErrors = new ConcurrentLinkedQueue<>();
  private Set<String> retriedErrors = Set.of();

  @TempDir Path directory;

  @Test
  void survivesOnSmallHeap() throws Exception {
    try (LocalCluster cluster = Clusters.startStableCluster(directory, NODE_COUNT, 256)) {
      runWorkload(cluster);
    }
  }

  /** The nodes have the default settings and JVM options, and a heap that gets both warm-ups. */
  @Test
  void survivesWithProductionSettings() throws Exception {
    retriedErrors = FAILOVER_ERRORS;
    ResourceLimits limits =
        ResourceLimits.DEFAULT.withMemory(WarmUpScope.MIN_QUERIES_HEAP_MEGABYTES + 40);
    try (LocalCluster cluster =
        LocalCluster.startTemporaryCluster(
            directory, ClusterSettings.createOnFreePorts(NODE_COUNT, limits))) {
      runWorkload(cluster);
    }
  }

  private void runWorkload(LocalCluster cluster) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection connection = cluster.openConnection(0)) {
      executeWithRetries(connection, "CREATE TABLE purchases (id bigint PRIMARY KEY)");
      for (String statement : ExpensiveStatements.SETUP) {
        executeWithRetries(connection, statement);
      }
      List<Future<?>> analysts = new ArrayList<>();
      for (int index = 0; index < ANALYST_COUNT; index++) {
        int nodeId = index % NODE_COUNT;
        analysts.add(executor.submit(() -> runStatements(cluster, nodeId)));
      }
      int purchaseCount = 0;
      while (!analysts.stream().allMatch(Future::isDone)) {
        executeWithRetries(
            connection, "INSERT INTO purchases VALUES (%d)".formatted(++purchaseCount));
        queryWithRetries(connection, "SELECT count(*) FROM pg_stat_activity");
        int nodeId = purchaseCount % NODE_COUNT;
        assertThat(cluster.findProcess(nodeId)).isPresent();
        Conditions.waitUntil(() -> assertThat(cluster.fetchStatus(nodeId)).isPresent());
        Thread.sleep(20);
      }
      for (Future<?> analyst : analysts) {
        analyst.get();
      }
      System.out.printf("purchaseCount=%d, outcomeCounts=%s%n", purchaseCount, outcomeCounts);
      assertThat(unexpectedErrors).isEmpty();

      cluster.awaitInSync(Duration.ofMinutes(2));
      assertThat(queryWithRetries(connection, "SELECT count(*) FROM purchases"))
          .isEqualTo(Integer.toString(purchaseCount));
      String otherQueries = "SELECT count(*) FROM lepanto_queries WHERE pid <> pg_backend_pid()";
      Conditions.waitUntil(
          () -> assertThat(queryWithRetries(connection, otherQueries)).isEqualTo("0"));
      // The failed statements have returned their memory, and the budget still applies.
      assertThat(queryWithRetries(connection, "SELECT length(repeat('x', 10000000))"))
          .isEqualTo("10000000");
      assertFails(
          "53200",
          () -> queryWithRetries(connection, "SELECT string_to_array(repeat('x', 9000000), NULL)"));
    } catch (Exception | AssertionError failure) {
      throw new AssertionError(unexpectedErrors + "\n" + cluster.readLogTails(), failure);
    }
  }

  /** A duplicate means that an attempt with an unknown outcome has committed. */
  private void executeWithRetries(Connection connection, String sql) throws Exception {
    runWithRetries(
        () -> {
          try {
            executeSql(connection, sql);
          } catch (SQLException error) {
            if (retriedErrors.isEmpty()
                || !Set.of("23505", "42P07").contains(error.getSQLState())) {
              throw error;
            }
          }
        });
  }

  private String queryWithRetries(Connection connection, String sql) throws Exception {
    List<String> values = new ArrayList<>();
    runWithRetries(() -> values.add(queryValue(connection, sql)));
    return values.getFirst();
  }

  private void runWithRetries(Conditions.Assertion action) throws Exception {
    Conditions.waitUntil(
        () -> {
          try {
            action.check();
          } catch (SQLException error) {
            if (retriedErrors.contains(error.getSQLState())) {
              throw new AssertionError(error);
            }
            throw error;
          }
        });
  }

  /** Returns the number of statements that this client has run. */
  private int runStatements(LocalCluster cluster, int nodeId) throws IOException, SQLException {
    int statementCount = 0;
    try (Connection connection = cluster.openConnection(nodeId)) {
      executeSql(connection, "SET statement_timeout = " + TIMEOUT_MILLIS);
      connection.setAutoCommit(false);
      for (long seed; (seed = nextSeed.getAndIncrement()) < FIRST_SEED + SEED_COUNT; ) {
        outcomeCounts.merge(runStatement(connection, seed), 1, Integer::sum);
        connection.rollback();
        statementCount++;
      }
    }
    return statementCount;
  }

  /** Fetches the first rows only, so that the rest wait on the nodes. Returns the SQLSTATE. */
  private String runStatement(Connection connection, long seed) {
    String sql = ExpensiveStatements.generateStatement(seed);
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(FETCHED_ROW_COUNT);
      statement.execute(sql);
      return SUCCESS;
    } catch (SQLException error) {
      String sqlState = error.getSQLState();
      if (!RESOURCE_ERRORS.contains(sqlState)
          && !sqlState.startsWith(DATA_ERROR_CLASS)
          && !retriedErrors.contains(sqlState)) {
        unexpectedErrors.add(
            "%nseed=%d, sqlState=%s, message=%.200s, sql=%.400s"
                .formatted(seed, sqlState, error.getMessage(), sql));
      }
      return sqlState;
    }
  }
}
