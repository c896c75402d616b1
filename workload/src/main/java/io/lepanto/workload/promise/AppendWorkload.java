package io.lepanto.workload.promise;

import io.lepanto.workload.promise.Access.Append;
import io.lepanto.workload.promise.Access.Read;
import io.lepanto.workload.promise.SqlCall.Row;
import io.lepanto.workload.sql.Dialect;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Random transactions that append to and read a few contended keys, for {@link AppendChecker}. A
 * statement finds its rows by primary key, or by scanning for {@code key_copy}. A transaction is
 * pipelined or interactive. A key is replaced once it has enough elements. One more client forces
 * the interleaving of write skew, so that finding it does not depend on timing.
 */
final class AppendWorkload implements Workload {
  private static final int ACTIVE_KEY_COUNT = 24;
  private static final int ELEMENTS_PER_KEY = 24;
  private static final int MAX_STEP_COUNT = 4;
  private static final int KEYED_CLIENT_COUNT = 8;
  private static final int SCANNING_CLIENT_COUNT = 4;
  private static final int MAX_IDLE_MILLIS = 1500;
  private static final String READ_LISTS = "SELECT list_key, elements FROM promise_lists";
  private static final String READ_SETS = "SELECT set_key, element FROM promise_sets";

  /** Above all contended keys, and belongs to a set. */
  private static final long FIRST_SKEW_KEY = (1L << 40) + 1;

  private final Dialect dialect;
  private final AtomicLong nextSkewKey = new AtomicLong(FIRST_SKEW_KEY);
  private final long[] activeKeys = LongStream.range(0, ACTIVE_KEY_COUNT).toArray();
  private final int[] elementCounts = new int[ACTIVE_KEY_COUNT];
  private final Queue<Operation<List<Access>, List<Access>>> operations =
      new ConcurrentLinkedQueue<>();

  /** A statement, which performs {@code append} if there is one and otherwise reads the keys. */
  private record Step(SqlCall call, @Nullable Append append, List<Long> readKeys) {}

  AppendWorkload(Dialect dialect) {
    this.dialect = dialect;
  }

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table(
            "promise_lists",
            "list_key bigint PRIMARY KEY, key_copy bigint NOT NULL, elements text NOT NULL",
            "BY (list_key)"),
        new Table(
            "promise_sets",
            "set_key bigint, key_copy bigint NOT NULL, element integer, PRIMARY KEY (set_key, element)",
            "BY (set_key)"));
  }

  @Override
  public List<Client> getClients() {
    List<Client> clients = new ArrayList<>();
    clients.addAll(
        Collections.<Client>nCopies(KEYED_CLIENT_COUNT, session -> runTransaction(session, false)));
    clients.addAll(
        Collections.<Client>nCopies(
            SCANNING_CLIENT_COUNT, session -> runTransaction(session, true)));
    clients.add(this::runWriteSkew);
    if (dialect == Dialect.LEPANTO) {
      clients.add(this::runSlowTransaction);
    }
    return clients;
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    Map<Long, List<Integer>> finalState = new HashMap<>();
    Operation<String, Integer> read =
        session.runBlock(
            "final read",
            "lists and sets",
            connection -> {
              finalState.putAll(groupElements(new SqlCall(READ_LISTS).fetchRows(connection)));
              finalState.putAll(groupElements(new SqlCall(READ_SETS).fetchRows(connection)));
              return finalState.size();
            });
    if (read.isCommitted()) {
      new AppendChecker(List.copyOf(operations), finalState, findings).checkHistory();
    }
    return read.attempt();
  }

  private void runTransaction(ClientSession session, boolean mayScan) throws InterruptedException {
    Random random = session.getRandom();
    boolean isReadOnly = random.nextInt(4) == 0;
    List<Step> steps = new ArrayList<>();
    List<Access> appends = new ArrayList<>();
    for (int count = 1 + random.nextInt(MAX_STEP_COUNT); count > 0; count--) {
      boolean scans = mayScan && random.nextBoolean();
      Step step =
          isReadOnly || random.nextBoolean()
              ? createRead(random, scans)
              : createAppend(random, scans);
      steps.add(step);
      if (step.append != null) {
        appends.add(step.append);
      }
    }
    List<SqlCall> calls = steps.stream().map(Step::call).toList();
    String kind = mayScan ? "append, scanning" : "append, keyed";
    operations.add(
        random.nextInt(3) > 0
            ? session.runImplicit(
                kind + ", pipelined",
                appends,
                connection -> convertResults(steps, SqlCall.executePipeline(connection, calls)))
            : session.runBlock(
                kind + ", interactive",
                appends,
                connection -> {
                  List<List<Row>> results = new ArrayList<>();
                  for (SqlCall call : calls) {
                    results.add(call.fetchRows(connection));
                  }
                  return convertResults(steps, results);
                }));
  }

  /**
   * At times idles between its statements, long enough to lose its locks to a waiter. Only Lepanto
   * has the setting.
   */
  private void runSlowTransaction(ClientSession session) throws InterruptedException {
    Random random = session.getRandom();
    List<Step> steps =
        List.of(
            createRead(random, false), createAppend(random, false), createAppend(random, false));
    operations.add(
        session.runBlock(
            "append, slow client",
            steps.stream().<Access>map(Step::append).filter(Objects::nonNull).toList(),
            connection -> {
              new SqlCall("SET LOCAL lock_preemption_timeout = '1ms'").fetchLong(connection);
              List<List<Row>> results = new ArrayList<>();
              for (Step step : steps) {
                results.add(step.call.fetchRows(connection));
                Thread.sleep(random.nextInt(8) == 0 ? random.nextInt(MAX_IDLE_MILLIS) : 0);
              }
              return convertResults(steps, results);
            }));
    Thread.sleep(random.nextInt(400));
  }

  /** Runs two transactions, one inside the other. Each reads the new key that the other writes. */
  private void runWriteSkew(ClientSession session) throws InterruptedException {
    long key = nextSkewKey.getAndAdd(4);
    long otherKey = key + 2;
    runReadThenAppend(
        session, key, otherKey, nested -> runReadThenAppend(nested, otherKey, key, _ -> {}));
    Thread.sleep(session.getRandom().nextInt(400));
  }

  /** The read is a scan, which takes no lock for which {@code between} could wait. */
  private void runReadThenAppend(
      ClientSession session, long readKey, long appendKey, Client between)
      throws InterruptedException {
    Append append = new Append(appendKey, 1, false);
    Step read =
        new Step(new SqlCall(READ_SETS + " WHERE key_copy = ?", readKey), null, List.of(readKey));
    Step write =
        new Step(
            new SqlCall("INSERT INTO promise_sets VALUES (?, ?, 1)", appendKey, appendKey),
            append,
            List.of());
    operations.add(
        session.runBlock(
            "append, interleaved",
            List.of(append),
            connection -> {
              List<Row> rows = read.call.fetchRows(connection);
              between.runStep(session.getNestedSession());
              return convertResults(
                  List.of(read, write), List.of(rows, write.call.fetchRows(connection)));
            }));
  }

  private synchronized Step createRead(Random random, boolean scans) {
    int slot = random.nextInt(ACTIVE_KEY_COUNT);
    long key = activeKeys[slot];
    boolean isList = Access.isListKey(key);
    String query = isList ? READ_LISTS : READ_SETS;
    String column = scans ? "key_copy" : isList ? "list_key" : "set_key";
    if (random.nextInt(3) > 0) {
      return new Step(new SqlCall(query + " WHERE " + column + " = ?", key), null, List.of(key));
    }
    // Slots of equal parity hold keys of the same table.
    long otherKey =
        activeKeys[(slot + 2 + 2 * random.nextInt(ACTIVE_KEY_COUNT / 2 - 1)) % ACTIVE_KEY_COUNT];
    return new Step(
        new SqlCall(query + " WHERE " + column + " IN (?, ?)", key, otherKey),
        null,
        List.of(key, otherKey));
  }

  private synchronized Step createAppend(Random random, boolean scans) {
    int slot = random.nextInt(ACTIVE_KEY_COUNT);
    if (elementCounts[slot] == ELEMENTS_PER_KEY) {
      activeKeys[slot] += ACTIVE_KEY_COUNT;
      elementCounts[slot] = 0;
    }
    long key = activeKeys[slot];
    int element = ++elementCounts[slot];
    String suffix = element + " ";
    boolean isConditional = false;
    SqlCall call;
    if (!Access.isListKey(key)) {
      String values = scans ? "SELECT ?, ?, ?" : "VALUES (?, ?, ?)";
      call = new SqlCall("INSERT INTO promise_sets " + values, key, key, element);
    } else if (element == 1) {
      call = new SqlCall("INSERT INTO promise_lists VALUES (?, ?, ?)", key, key, suffix);
    } else if (!scans && random.nextBoolean()) {
      call =
          new SqlCall(
              """
          INSERT INTO promise_lists VALUES (?, ?, ?) ON CONFLICT (list_key)
          DO UPDATE SET elements = promise_lists.elements || excluded.elements""",
              key,
              key,
              suffix);
    } else {
      isConditional = true;
      String column = scans ? "key_copy" : "list_key";
      call =
          new SqlCall(
              "UPDATE promise_lists SET elements = elements || ? WHERE " + column + " = ?",
              suffix,
              key);
    }
    return new Step(call, new Append(key, element, isConditional), List.of());
  }

  private static List<Access> convertResults(List<Step> steps, List<List<Row>> results) {
    List<Access> accesses = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      List<Row> rows = results.get(index);
      if (step.append == null) {
        // A row with a key that was not requested becomes a read too, and so is checked.
        Map<Long, List<Integer>> values = groupElements(rows);
        step.readKeys.forEach(key -> values.putIfAbsent(key, List.of()));
        values.forEach((key, elements) -> accesses.add(new Read(key, List.copyOf(elements))));
      } else if (step.append.isConditional() && rows.getFirst().getLong(0) == 0) {
        accesses.add(new Read(step.append.key(), List.of()));
      } else {
        accesses.add(step.append);
      }
    }
    return accesses;
  }

  private static Map<Long, List<Integer>> groupElements(List<Row> rows) {
    Map<Long, List<Integer>> values = new TreeMap<>();
    for (Row row : rows) {
      List<Integer> elements = values.computeIfAbsent(row.getLong(0), _ -> new ArrayList<>());
      Arrays.stream(row.getText(1).split(" ", 0)).map(Integer::valueOf).forEach(elements::add);
    }
    return values;
  }
}
