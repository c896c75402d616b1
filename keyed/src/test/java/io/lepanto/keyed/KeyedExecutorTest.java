package io.lepanto.keyed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.SystemClock;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.Hashing;
import io.lepanto.operator.expression.TestPlanner;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.optimizer.StatisticsProvider;
import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedExecutorTest {
  private final TestPlanner planner = new TestPlanner();
  private final InMemoryCluster cluster = new InMemoryCluster();
  private final KeyedExecutor executor =
      new KeyedExecutor(cluster, () -> 0, SystemClock.INSTANCE, InMemoryCluster.FRAGMENT_COUNT);

  private final TableDescriptor shops =
      createTable("CREATE TABLE shops (id integer PRIMARY KEY, state text) DISTRIBUTED REPLICATED");
  private final TableDescriptor orders =
      createTable(
          "CREATE TABLE orders (id bigint PRIMARY KEY, shop integer NOT NULL, total integer CHECK (total >= 0))");
  private final TableDescriptor items =
      createTable(
          "CREATE TABLE items (id bigint, line integer, code text, PRIMARY KEY (id, line), UNIQUE (id, code))");
  private final TableDescriptor events = createTable("CREATE TABLE events (amount integer)");

  @BeforeEach
  void insertRows() {
    run("INSERT INTO shops VALUES (1, 'open'), (2, 'closed')");
    run("INSERT INTO orders VALUES (1, 1, 10), (2, 1, 20), (3, 2, NULL)");
    run(
        "INSERT INTO items VALUES (1, 1, 'a'), (1, 2, 'b'), (1, 3, NULL), (1, 4, NULL), (2, 1, 'a')");
    cluster.calls.clear();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT total + 1 FROM orders WHERE id = 2                                  | 1 [[21]]
          SELECT total FROM orders WHERE id = 2 AND shop = 2                         | 0 []
          SELECT line FROM items WHERE id = 1 AND line > 1 AND 4 > line              | 2 [[2], [3]]
          SELECT line FROM items WHERE id = 1 AND line BETWEEN 2 AND 3               | 2 [[2], [3]]
          SELECT line FROM items WHERE id = 1 ORDER BY code DESC, line LIMIT 2 OFFSET 1 | 2 [[4], [2]]
          SELECT count(*), count(code), sum(line) FILTER (WHERE line > 2) FROM items WHERE id = 1 | 1 [[4, 2, 7]]
          SELECT count(*), max(line) FROM items WHERE id = 9                         | 1 [[0, null]]
          SELECT line % 2, sum(line) FROM items WHERE id = 1 GROUP BY 1 ORDER BY 1   | 2 [[0, 6], [1, 4]]
          SELECT o.total, i.line FROM orders o JOIN items i USING (id) WHERE id = 2  | 1 [[20, 1]]
          SELECT i.line FROM orders o LEFT JOIN items i USING (id) WHERE o.id = 3    | 1 [[null]]
          SELECT s.state = 'open' FROM shops s JOIN orders o ON o.shop = s.id WHERE o.id = 3 | 1 [[0]]
          SELECT min(id) FROM shops WHERE state = 'closed'                           | 1 [[2]]
          SELECT a.id, b.id FROM shops a JOIN shops b ON a.state > b.state           | 1 [[1, 2]]
          SELECT a.id, b.id FROM shops a JOIN shops b USING (state) WHERE b.id = 2   | 1 [[2, 2]]
          INSERT INTO orders SELECT 7, id FROM shops WHERE state = 'open' RETURNING shop | 1 [[1]]
          SELECT (SELECT line FROM items WHERE id = 1) FROM orders WHERE id = 1      | 21000
          UPDATE orders SET total = total - 5 WHERE id IN (2, 1, 2, 9) RETURNING total | 2 [[5], [15]]
          UPDATE orders SET total = total - 15 WHERE id = 1                          | 23514
          UPDATE items SET line = line + 1 WHERE id = 1                              | 4 []
          UPDATE items SET line = 2 WHERE id = 1 AND line = 1                        | 23505
          UPDATE items SET code = 'a' WHERE id = 1 AND line = 3                      | 23505
          UPDATE shops SET state = 'closed' WHERE id = 1 RETURNING id                | 1 [[1]]
          DELETE FROM items WHERE id = ANY ('{1,2}') AND code = 'a' RETURNING id     | 2 [[1], [2]]
          INSERT INTO orders VALUES (7, 1), (6, 1), (5, 1), (4, 1) RETURNING id      | 4 [[7], [6], [5], [4]]
          INSERT INTO orders VALUES (7, 1), (7, 1)                                   | 23505
          INSERT INTO orders VALUES (NULL, 1)                                        | 23502
          INSERT INTO orders VALUES (7, (SELECT id FROM shops WHERE id = 2 AND state = 'open')) | 23502
          INSERT INTO orders VALUES (7, (SELECT id FROM shops WHERE id = 1)), (8, 5) RETURNING shop | 2 [[1], [5]]
          INSERT INTO orders SELECT 7, id FROM shops WHERE id = 2 AND state = 'open' | 0 []
          INSERT INTO orders VALUES (1, 1) ON CONFLICT DO NOTHING                    | 0 []
          INSERT INTO orders VALUES (7, 1) ON CONFLICT DO NOTHING                    | 1 []
          INSERT INTO items VALUES (1, 9, 'a') ON CONFLICT DO NOTHING                | 0 []
          INSERT INTO orders VALUES (1, 1, 5) ON CONFLICT (id) DO UPDATE SET total = orders.total + excluded.total RETURNING total | 1 [[15]]
          INSERT INTO orders VALUES (7, 1, 5) ON CONFLICT (id) DO UPDATE SET total = 0 RETURNING total | 1 [[5]]
          """)
  void runsStatement(String sql, String expected) {
    assertThat(run(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "SELECT * FROM orders WHERE id > 1",
        "SELECT * FROM items WHERE line = 1",
        "SELECT * FROM shops FOR UPDATE",
        "DELETE FROM shops WHERE state = 'closed'",
        "UPDATE shops SET state = random() WHERE id = 1",
        "UPDATE shops SET state = total FROM orders WHERE orders.id = 1 AND shops.id = 1",
        "SELECT * FROM orders WHERE total > 0 ORDER BY id LIMIT 1",
        "SELECT * FROM shops JOIN items USING (id)"
      })
  void leavesOtherPlansToDataflow(String sql) {
    assertThat(compile(sql)).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT count(*) FROM orders o JOIN items i ON i.id = o.shop WHERE o.id = 2 | 1 [[4]]
          SELECT sum(total) FROM orders WHERE id IN (1, 2, 3, 4, 5)                  | 1 [[30]]
          SELECT a.total + b.total, c.shop FROM orders a, orders b, orders c WHERE (a.id, b.id, c.id) = (1, 2, 3) | 1 [[30, 2]]
          SELECT (SELECT sum(line * 2) FROM items WHERE id = o.shop) FROM orders o WHERE id = 2 | 1 [[20]]
          SELECT (SELECT cents FROM prices WHERE low <= total ORDER BY low DESC LIMIT 1) FROM orders WHERE id IN (2, 3) ORDER BY id | 2 [[80], [null]]
          SELECT sum(cents) FROM prices                                              | 1 [[240]]
          SELECT min(id), max(id) FROM orders                                        | 1 [[1, 3]]
          SELECT id, line FROM items ORDER BY id DESC, line DESC LIMIT 2             | 2 [[2, 1], [1, 4]]
          INSERT INTO items SELECT n, 7 FROM generate_series(1, 9) n                 | 9 []
          INSERT INTO orders VALUES ((SELECT max(cents) FROM prices), (SELECT shop FROM orders WHERE id = 3)) RETURNING id, shop | 1 [[90, 2]]
          INSERT INTO orders VALUES (1, 1), (8, 1), (9, 1), (9, 2) ON CONFLICT DO NOTHING RETURNING id, shop | 2 [[8, 1], [9, 1]]
          UPDATE shops SET state = (SELECT total FROM orders WHERE id = 1) WHERE id = 1 | 1 []
          UPDATE orders SET total = cents FROM prices WHERE low = 15 AND id = 1 RETURNING total | 1 [[80]]
          SELECT (SELECT cents FROM prices) FROM orders WHERE id = 9                 | declined
          SELECT (SELECT sum(1 / (cents - 80)) FROM prices) FROM orders WHERE id = 9 | declined
          INSERT INTO items SELECT n, 7 FROM generate_series(1, 2000) n              | declined
          UPDATE orders SET id = id + 10 WHERE id IN (1, 2, 3)                       | declined
          """)
  void runsStatementInStages(String sql, String expected) {
    createPrices();
    Invocation invocation =
        new Invocation(compile(sql), createContext(), null, TableScanPolicy.AGGRESSIVE);
    assertThat(describe(execute(cluster.beginTransaction(), List.of(invocation))))
        .isEqualTo(expected);
  }

  @Test
  void joinsKnownKeysWithoutASnapshot() {
    assertThat(run("SELECT count(*) FROM orders o JOIN items i ON i.id = o.shop WHERE o.id = 2"))
        .isEqualTo("1 [[4]]");
    assertThat(cluster.calls)
        .containsExactly(
            "tentative" + List.of(findFragment(2L)), "tentative" + List.of(findFragment(1L)));
  }

  @Test
  void keepsLockingReadsAfterARejectedPurchase() {
    String[] reads = {
      "SELECT total FROM orders WHERE id = 1", "SELECT code FROM items WHERE id = 2"
    };
    String write = "INSERT INTO events VALUES (1)";
    TransactionTrace trace = new TransactionTrace();
    for (int count = 0; count < 2 * WritePrediction.MIN_WRITE_SCORE; count++) {
      runBlock(trace, reads[0], reads[1], write);
    }
    runBlock(trace, reads);
    assertThat(runBlock(trace, reads[0], reads[1], write)).isEqualTo("SHARED");
  }

  @Test
  void readsAllFragmentsOnlyForAFrequentStatement() {
    createPrices();
    List<Invocation> batch = createBatch("SELECT sum(cents) FROM prices");
    for (int runCount = 0; runCount < TableScanAdmission.MIN_RUN_COUNT; runCount++) {
      assertThat(describe(execute(cluster.beginTransaction(), batch))).isEqualTo("declined");
    }
    assertThat(describe(execute(cluster.beginTransaction(), batch))).isEqualTo("1 [[240]]");
  }

  @Test
  void storesEachRowOnTheFragmentOfItsKey() {
    run("INSERT INTO events VALUES " + "(1), ".repeat(99) + "(1)");
    run("INSERT INTO shops VALUES (3, gen_random_uuid())");
    int eventCount = 0;
    for (int fragmentId = 0; fragmentId < InMemoryCluster.FRAGMENT_COUNT; fragmentId++) {
      for (TableDescriptor table : List.of(orders, items, events)) {
        for (List<Object> row : cluster.listRows(fragmentId, table)) {
          assertThat(findFragment(row.get(table.schema().distributionColumns().getFirst())))
              .isEqualTo(fragmentId);
        }
      }
      eventCount += cluster.listRows(fragmentId, events).size();
      assertThat(cluster.listRows(fragmentId, shops))
          .hasSize(3)
          .isEqualTo(cluster.listRows(0, shops));
    }
    assertThat(eventCount).isEqualTo(100);
  }

  @Test
  void sendsOneCallToEachFragmentWithUpdatesLast() {
    long otherId = findOtherKey(1);
    run(
        "UPDATE orders SET total = 0 WHERE id = 1",
        "INSERT INTO orders VALUES (%d, (SELECT id FROM shops WHERE id = 1))".formatted(otherId),
        "INSERT INTO items VALUES (%d, 1)".formatted(otherId));
    assertThat(cluster.calls)
        .containsExactly("commit" + List.of(findFragment(otherId), findFragment(1L)));
  }

  @Test
  void reportsTheFirstErrorInStatementOrderAndAppliesNothing() {
    String outcome =
        run(
            "DELETE FROM orders WHERE id = 2",
            "UPDATE orders SET total = -1 WHERE id = 1",
            "INSERT INTO orders VALUES (%d, NULL)".formatted(findOtherKey(1)));
    assertThat(outcome).isEqualTo("1 [], 23514");
    assertThat(run("SELECT total FROM orders WHERE id = 2")).isEqualTo("1 [[20]]");
  }

  @Test
  void namesTheConstraintAndKeyOfADuplicate() {
    ErrorReport report =
        executor
            .executeAndCommit(
                createBatch("INSERT INTO items VALUES (1, 9, 'b')"), 1, new Cancellation())
            .join()
            .error()
            .getReport();
    assertThat(report.fields())
        .containsEntry(ErrorField.CONSTRAINT, "items_id_code_key")
        .containsEntry(ErrorField.DETAIL, "Key (id, code)=(1, b) already exists.");
  }

  @Test
  void sendsAProgramOnlyFirstAndWhenANodeLacksIt() {
    KeyedStatement statement =
        compile("UPDATE orders SET total = total + $2 WHERE id = $1 RETURNING total");
    List<Invocation> batch = List.of(new Invocation(statement, createContext(1L, 5L)));
    executor.executeAndCommit(batch, 1, new Cancellation());
    executor.executeAndCommit(batch, 1, new Cancellation());
    assertThat(cluster.requestBytes).isLessThan(64);
    cluster.forgetPrograms();
    assertThat(describe(executor.executeAndCommit(batch, 1, new Cancellation())))
        .isEqualTo("1 [[25]]");
    cluster.forgetPrograms();
    assertThat(describe(execute(cluster.beginTransaction(), batch))).isEqualTo("1 [[30]]");
    assertThat(cluster.calls).hasSize(6);
  }

  @Test
  void refusesAStalePlan() {
    cluster.setVersion("shops", shops.version() + 100);
    List<Invocation> batch =
        createBatch("INSERT INTO orders VALUES (7, (SELECT id FROM shops WHERE id = 1))");
    assertThat(executor.executeAndCommit(batch, 1, new Cancellation()).join().error().getSqlState())
        .isEqualTo(SqlState.STALE_PLAN);
  }

  @Test
  void readsSeveralFragmentsOnlyFromASnapshotAndRecordsNoScan() {
    long otherId = findOtherKey(1);
    String query = "SELECT total FROM orders WHERE id IN (1, %d)".formatted(otherId);
    assertThat(run(query)).isEqualTo("declined");
    assertThat(describe(execute(cluster.beginTransaction(), createBatch(query))))
        .isEqualTo("1 [[10]]");
    assertThat(cluster.calls).singleElement().asString().startsWith("snapshot");
    // The transaction layer validates the keys themselves, which is far cheaper than a scan.
    assertThat(cluster.recordedScans).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE orders SET total = 0 WHERE id = %d, EXCLUSIVE",
    "DELETE FROM items WHERE id = %d, SHARED"
  })
  void locksTheRowsOfAReadThatUsuallyPrecedesAWrite(String write, String expectedMode) {
    String read = "SELECT total FROM orders WHERE id = ";
    TransactionTrace trace = new TransactionTrace();
    for (int id = 0; id < WritePrediction.MIN_WRITE_SCORE; id++) {
      assertThat(runBlock(trace, read + id, write.formatted(id))).isEqualTo("snapshot");
    }

    assertThat(runBlock(trace, read + 1, write.formatted(1))).isEqualTo(expectedMode);
    TransactionTrace failedWriter = new TransactionTrace();
    failedWriter.discardTransaction(true);
    assertThat(runBlock(failedWriter, read + 1, write.formatted(1))).isEqualTo(expectedMode);
    assertThat(runBlock(new TransactionTrace(), read + 1, read + 2)).isEqualTo("snapshot");
    assertThat(runBlock(trace, read + 1, write.formatted(1))).isEqualTo("snapshot");
  }

  @Test
  void locksRowsForUpdate() {
    execute(
        cluster.beginTransaction(),
        createBatch("SELECT total FROM orders WHERE id = 1 FOR UPDATE"));
    assertThat(cluster.calls).containsExactly("execute[" + findFragment(1L) + "]");
    assertThat(cluster.locks).endsWith(orders.schema().tableId() + " EXCLUSIVE");
  }

  @Test
  void declinesALargeRangeWithoutRunningLaterStatements() {
    for (int part = 0; part < 2; part++) {
      String rows =
          IntStream.range(part * 600, part * 600 + 600)
              .mapToObj("(5, %d)"::formatted)
              .collect(Collectors.joining(", "));
      run("INSERT INTO items VALUES " + rows);
    }
    String[] statements = {
      "DELETE FROM orders WHERE id = 1",
      "DELETE FROM items WHERE id = 5",
      "DELETE FROM orders WHERE id = 2"
    };
    assertThat(run(statements)).isEqualTo("declined");
    Transaction transaction = cluster.beginTransaction();
    assertThat(describe(execute(transaction, createBatch(statements)))).isEqualTo("1 [], declined");
    transaction.commit();
    assertThat(run("SELECT id FROM orders WHERE id = 1")).isEqualTo("0 []");
    assertThat(run("SELECT id FROM orders WHERE id = 2")).isEqualTo("1 [[2]]");
    assertThat(run("SELECT count(*) FROM items WHERE id = 5 AND line < 1000"))
        .isEqualTo("1 [[1000]]");
    assertThat(run("SELECT max(line) FROM items WHERE id = 5 AND line % 50 = 0"))
        .isEqualTo("1 [[1150]]");
  }

  @Test
  void declinesAReadOfTooManyBytes() {
    createTable("CREATE TABLE notes (id bigint, line integer, body text, PRIMARY KEY (id, line))");
    for (int line = 1; line <= 9; line++) {
      run("INSERT INTO notes VALUES (5, %d, '%s')".formatted(line, "x".repeat(1_000_000)));
    }
    assertThat(run("SELECT count(body) FROM notes WHERE id = 5 AND line < 9")).isEqualTo("1 [[8]]");
    assertThat(run("SELECT body FROM notes WHERE id = 5")).isEqualTo("declined");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT factorial(total * 3000) FROM orders WHERE id = 1",
        "SELECT exp(total * 500.0) FROM orders WHERE id = 1",
        "SELECT strpos(repeat('a', total * 9000), repeat('a', 9000) || 'ba') FROM orders WHERE id = 1",
        "SELECT repeat('a', total * 900) LIKE '%' || repeat('_', 900) || 'b' FROM orders WHERE id = 1",
        "INSERT INTO events VALUES (length(repeat(random()::text, 1000000)))"
      })
  void declinesWorkBeyondTheEventLoopBudget(String sql) {
    assertThat(run(sql)).isEqualTo("declined");
  }

  @Test
  void undoesOnlyTheWritesOfADeclinedStatement() {
    Transaction transaction = cluster.beginTransaction();
    List<Invocation> batch =
        createBatch(
            "UPDATE orders SET total = total + 1 WHERE id = 1",
            "UPDATE orders SET total = total * 2 WHERE id = 1 RETURNING factorial(total * 1000)");
    assertThat(describe(execute(transaction, batch))).isEqualTo("1 [], declined");
    transaction.commit();
    assertThat(run("SELECT total FROM orders WHERE id = 1")).isEqualTo("1 [[11]]");
  }

  @Test
  void abortsAPartlyDeclinedWriteAndDeclinesItsRetry() {
    long otherId = findOtherKey(1);
    run("INSERT INTO orders VALUES (%d, 1, 0)".formatted(otherId));
    List<Invocation> batch =
        createBatch(
            "UPDATE orders SET shop = length(repeat('a', total * 1000000)) WHERE id IN (1, %d)"
                .formatted(otherId));
    assertThat(describe(execute(cluster.beginTransaction(), batch))).isEqualTo("40001");
    cluster.calls.clear();
    assertThat(describe(execute(cluster.beginTransaction(), batch))).isEqualTo("declined");
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void splitsALongBatchInATransaction() {
    KeyedStatement statement = compile("INSERT INTO events VALUES ($1)");
    List<Invocation> batch =
        Collections.nCopies(5000, new Invocation(statement, createContext(1L)));
    assertThat(executor.executeAndCommit(batch, 1, new Cancellation()).join().isDeclined())
        .isTrue();
    assertThat(execute(cluster.beginTransaction(), batch).join().results()).hasSize(5000);
    assertThat(cluster.calls).hasSizeGreaterThan(1);
  }

  private void createPrices() {
    createTable("CREATE TABLE prices (low integer PRIMARY KEY, cents integer)");
    run("INSERT INTO prices VALUES (0, 90), (15, 80), (30, 70)");
  }

  private TableDescriptor createTable(String sql) {
    TableDescriptor table = planner.createTable(sql);
    cluster.setVersion(table.name(), table.version());
    return table;
  }

  private KeyedStatement compile(String sql) {
    AnalyzedStatement statement = planner.analyzeStatement(sql);
    return KeyedStatement.compile(
        planner.optimizeStatement(statement),
        RelationVersion.listVersions(statement.relations()),
        statement.locksRows(),
        table ->
            table.name().equals("prices")
                ? new StatisticsProvider.TableEstimate(3, List.of())
                : null);
  }

  private static StatementContext createContext(Object... parameters) {
    return new StatementContext(
        List.of(parameters), 0, 0, "UTC", InMemoryCluster.FRAGMENT_COUNT, Map.of());
  }

  private List<Invocation> createBatch(String... statements) {
    return Stream.of(statements)
        .map(sql -> new Invocation(requireNonNull(compile(sql), sql), createContext()))
        .toList();
  }

  private CompletableFuture<KeyedOutcome> execute(Transaction transaction, List<Invocation> batch) {
    return executor.execute(transaction, batch, null);
  }

  /**
   * Runs a transaction block with a call for each statement, and returns how the first one read.
   */
  private String runBlock(TransactionTrace trace, String... statements) {
    Transaction transaction = cluster.beginTransaction();
    List<Invocation> batch = createBatch(statements);
    cluster.calls.clear();
    cluster.locks.clear();
    batch.forEach(statement -> executor.execute(transaction, List.of(statement), trace));
    trace.finishTransaction(!batch.getLast().statement().isReadOnly(), false);
    return cluster.calls.getFirst().startsWith("snapshot")
        ? "snapshot"
        : cluster.locks.get(1).replaceFirst(".* ", "");
  }

  private String run(String... statements) {
    return describe(executor.executeAndCommit(createBatch(statements), 1, new Cancellation()));
  }

  private static String describe(CompletableFuture<KeyedOutcome> future) {
    KeyedOutcome outcome = future.join();
    StringJoiner text = new StringJoiner(", ");
    outcome.results().forEach(result -> text.add(result.rowCount() + " " + result.rows()));
    if (!outcome.isComplete()) {
      text.add(outcome.isDeclined() ? "declined" : outcome.error().getSqlState().getCode());
    }
    return text.toString();
  }

  private static int findFragment(Object key) {
    return Partitioning.getFragment(
        Hashing.absorbValue(Hashing.SEED, key), InMemoryCluster.FRAGMENT_COUNT);
  }

  /** Returns an unused key on another fragment than {@code key}. */
  private static long findOtherKey(long key) {
    return LongStream.iterate(100, id -> id + 1)
        .filter(id -> findFragment(id) != findFragment(key))
        .findFirst()
        .orElseThrow();
  }
}
