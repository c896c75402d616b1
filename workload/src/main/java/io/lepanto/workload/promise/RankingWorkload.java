package io.lepanto.workload.promise;

import io.lepanto.workload.sql.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Queries with a known result, under random settings that force the plans and routes of a large
 * cluster. A writer moves amounts between the rows of one group, which changes no group's sum.
 */
final class RankingWorkload implements Workload {
  private static final long ROW_COUNT = 10_000;
  private static final long LARGE_GROUP_COUNT = 20;
  private static final long ROWS_PER_LARGE_GROUP = 100;

  /** Each later row is a group of its own. */
  private static final long LARGE_GROUP_ROW_COUNT = LARGE_GROUP_COUNT * ROWS_PER_LARGE_GROUP;

  private static final long AMOUNT_MODULUS = 1009;
  private static final int RESULT_ROW_COUNT = 30;
  private static final int MAX_QUERY_DELAY_MILLIS = 200;
  private static final int MAX_WRITE_DELAY_MILLIS = 20;
  private static final String TABLE_SOURCE = "promise_scores AS a";
  private static final String JOIN_SOURCE =
      TABLE_SOURCE
          + " JOIN promise_scores AS b ON b.row_id = %d - a.row_id".formatted(ROW_COUNT - 1);

  private static final List<Setting> SETTINGS =
      List.of(
          new Setting("relay_fan_out", List.of("1", "2", "16")),
          new Setting("top_group_pruning", List.of("aggressive", "on")),
          new Setting("join_distribution", List.of("repartition", "broadcast")),
          new Setting("skew_handling", List.of("aggressive", "on", "off")),
          new Setting("straggler_avoidance", List.of("aggressive", "on")),
          new Setting("query_memory_limit", List.of("64kB", "0")));

  private final Queue<Operation<List<String>, List<Group>>> reads = new ConcurrentLinkedQueue<>();

  record Group(long groupId, long amountSum, long rowCount) {}

  private record Setting(String name, List<String> values) {
    String buildStatement(Random random) {
      return "SET LOCAL %s = '%s'".formatted(name, values.get(random.nextInt(values.size())));
    }
  }

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_scores",
            "row_id bigint PRIMARY KEY, group_id bigint NOT NULL, amount bigint NOT NULL",
            "BY (row_id)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall(
            """
            INSERT INTO promise_scores
            SELECT n, CASE WHEN n < ? THEN n / ? ELSE n END, n * n % ?
            FROM generate_series(0, ?) AS n""",
            LARGE_GROUP_ROW_COUNT, ROWS_PER_LARGE_GROUP, AMOUNT_MODULUS, ROW_COUNT - 1)
        .fetchLong(connection);
  }

  @Override
  public List<Client> getClients() {
    return List.of(RankingWorkload::moveAmount, this::rankWithRandomSettings);
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Attempt read = rankGroups(session, "final read", TABLE_SOURCE, List.of());
    if (read.isCommitted()) {
      checkReads(reads, findings);
    }
    return read;
  }

  static void checkReads(
      Collection<Operation<List<String>, List<Group>>> reads, Findings findings) {
    List<Group> expectedGroups = computeRanking();
    for (Operation<List<String>, List<Group>> read : reads) {
      if (read.isCommitted() && !read.getResponse().equals(expectedGroups)) {
        findings.addViolation(Property.SNAPSHOT, "%s, expected %s".formatted(read, expectedGroups));
      }
    }
  }

  static List<Group> computeRanking() {
    return LongStream.range(0, ROW_COUNT)
        .boxed()
        .collect(
            Collectors.groupingBy(
                rowId -> rowId < LARGE_GROUP_ROW_COUNT ? rowId / ROWS_PER_LARGE_GROUP : rowId,
                Collectors.summarizingLong(rowId -> rowId * rowId % AMOUNT_MODULUS)))
        .entrySet()
        .stream()
        .map(
            entry ->
                new Group(entry.getKey(), entry.getValue().getSum(), entry.getValue().getCount()))
        .sorted(
            Comparator.comparingLong(Group::amountSum).reversed().thenComparingLong(Group::groupId))
        .limit(RESULT_ROW_COUNT)
        .toList();
  }

  private static void moveAmount(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    long groupId = random.nextLong(LARGE_GROUP_COUNT);
    long amount = 1 + random.nextLong(AMOUNT_MODULUS);
    List<SqlCall> calls =
        LongStream.of(amount, -amount)
            .mapToObj(
                change ->
                    new SqlCall(
                        "UPDATE promise_scores SET amount = amount + ? WHERE row_id = ?",
                        change,
                        groupId * ROWS_PER_LARGE_GROUP + random.nextLong(ROWS_PER_LARGE_GROUP)))
            .toList();
    session.runImplicit(
        "move within group",
        groupId,
        connection -> SqlCall.executePipeline(connection, calls).size());
    Thread.sleep(random.nextInt(MAX_WRITE_DELAY_MILLIS));
  }

  private void rankWithRandomSettings(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    List<String> settings =
        SETTINGS.stream().map(setting -> setting.buildStatement(random)).toList();
    if (random.nextBoolean()) {
      rankGroups(session, "ranking", TABLE_SOURCE, settings);
    } else {
      rankGroups(session, "ranking, joined", JOIN_SOURCE, settings);
    }
    Thread.sleep(random.nextInt(MAX_QUERY_DELAY_MILLIS));
  }

  private Attempt rankGroups(
      ClientSession session, String kind, String source, List<String> settings)
      throws InterruptedException {
    SqlCall query =
        new SqlCall(
            "SELECT a.group_id, sum(a.amount), count(*) FROM %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT %d"
                .formatted(source, RESULT_ROW_COUNT));
    Operation<List<String>, List<Group>> read =
        session.runBlock(
            kind,
            settings,
            connection -> {
              Database.executeStatements(connection, settings);
              return query.fetchRows(connection).stream()
                  .map(row -> new Group(row.getLong(0), row.getLong(1), row.getLong(2)))
                  .toList();
            });
    reads.add(read);
    return read.attempt();
  }
}
