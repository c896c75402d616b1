package io.lepanto.workload.promise;

import io.lepanto.workload.promise.SqlCall.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Purchases that each touch one known fragment, which show when each fragment is available. One
 * terminal client for each fragment writes continuously, and a fault schedule adds its own probes.
 */
final class FragmentWorkload implements Workload {
  /** Begins the kind of each operation that a fault schedule sends. */
  static final String PROBE_PREFIX = "probe ";

  private static final String REFUSED_KIND = PROBE_PREFIX + "of a lost fragment";
  private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration REFUSAL_LIMIT = Duration.ofSeconds(1);
  private static final Duration STALL_THRESHOLD = Duration.ofMillis(200);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);
  private static final int SAMPLED_KEYS_PER_FRAGMENT = 64;
  private static final String FIND_PROBE =
      "SELECT probe_id FROM promise_probes WHERE fragment_key = ? AND probe_id = ?";

  private final long[] fragmentKeys;
  private final Queue<Operation<Probe, Boolean>> writes = new ConcurrentLinkedQueue<>();

  private final Queue<Operation<RowBatch, Boolean>> wideWrites = new ConcurrentLinkedQueue<>();

  record Probe(int fragment, long probeId) {
    /** Returns a text in the probe's row, by which its log record can be found. */
    String getMarker() {
      return "<probe " + probeId + ">";
    }
  }

  FragmentWorkload(int fragmentCount) {
    fragmentKeys = new long[fragmentCount];
  }

  @Override
  public List<Table> getTables() {
    return List.of(
        new Table("promise_games", "game_id integer PRIMARY KEY, jackpot bigint", "REPLICATED"),
        new Table(
            "promise_probes",
            """
            fragment_key bigint, probe_id bigint, game_id integer NOT NULL, marker text,
            PRIMARY KEY (fragment_key, probe_id)""",
            "BY (fragment_key)"));
  }

  @Override
  public void loadRows(Connection connection) throws SQLException {
    new SqlCall("INSERT INTO promise_games VALUES (1)").fetchLong(connection);
    List<Row> keys =
        new SqlCall(
                "SELECT lepanto_fragment(n), min(n) FROM generate_series(1, ?) AS n GROUP BY 1",
                (long) SAMPLED_KEYS_PER_FRAGMENT * fragmentKeys.length)
            .fetchRows(connection);
    if (keys.size() != fragmentKeys.length) {
      throw new IllegalArgumentException(
          "the URL lists %d nodes, but the cluster has %d"
              .formatted(fragmentKeys.length, keys.size()));
    }
    keys.forEach(row -> fragmentKeys[(int) row.getLong(0)] = row.getLong(1));
  }

  @Override
  public List<Client> getClients() {
    return IntStream.range(0, fragmentKeys.length)
        .<Client>mapToObj(
            fragment ->
                session -> {
                  Probe probe = new Probe(fragment, session.createId());
                  writes.add(
                      session.runHedged(
                          "fragment write", probe, List.of(buildInsert(probe)), buildQuery(probe)));
                  Thread.sleep(WRITE_INTERVAL);
                })
        .toList();
  }

  @Override
  public Attempt checkHistory(ClientSession session, Findings findings)
      throws InterruptedException {
    List<Operation<RowBatch, Boolean>> batches = new ArrayList<>(wideWrites);
    for (Operation<Probe, Boolean> write : writes) {
      batches.add(
          new Operation<>(
              write.attempt(), new RowBatch(write.request().probeId, 1), write.response()));
    }
    return RowBatch.checkWrites(session, "promise_probes", "probe_id", batches, findings);
  }

  /** Returns a probe that has committed after retries or not, or null after a violation. */
  @Nullable Probe commitProbe(ClientSession session, int gateway, int fragment, Findings findings)
      throws InterruptedException {
    Operation<?, ?> write =
        checkAvailable(
            session,
            gateway,
            findings,
            () -> writeProbe(session, PROBE_PREFIX + "write", fragment));
    return write.isCommitted() ? (Probe) write.request() : null;
  }

  Operation<Probe, Boolean> readProbe(ClientSession session, Probe probe)
      throws InterruptedException {
    return session.runImplicit(
        PROBE_PREFIX + "read", probe, connection -> isStored(connection, probe));
  }

  /** Commits a probe on every fragment together with {@code write}. */
  void commitWideWrite(
      ClientSession session, WideWrite write, ClientSession.Block<Boolean> beforeCommit)
      throws InterruptedException {
    long probeId = session.createId();
    wideWrites.add(
        session.runBlock(
            PROBE_PREFIX + "with wide locks",
            new RowBatch(probeId, (long) fragmentKeys.length + write.getInsertedRowCount()),
            connection -> {
              write.buildCall(probeId).fetchLong(connection);
              // The fragment of the last statement decides.
              for (int fragment = 0; fragment < fragmentKeys.length; fragment++) {
                buildInsert(new Probe(fragment, probeId)).fetchLong(connection);
              }
              return beforeCommit.runStatements(connection);
            }));
  }

  /**
   * Takes a snapshot through {@code gateway} just after a commit there. Requires that it lacks a
   * later commit through {@code otherGateway}, whose clock may be behind.
   */
  void checkCommitPoint(ClientSession session, int gateway, int otherGateway, Findings findings)
      throws InterruptedException {
    ClientSession writer = session.getNestedSession();
    // The first write opens the connection, so that the last one follows the snapshot at once.
    checkWrite(writer, otherGateway, otherGateway, findings);
    checkWrite(session, gateway, gateway, findings);
    Operation<String, Boolean> read =
        session.runBlock(
            PROBE_PREFIX + "of a commit point",
            "",
            connection -> {
              buildQuery(new Probe(gateway, 0)).fetchRows(connection);
              Probe later = commitProbe(writer, otherGateway, otherGateway, findings);
              return later != null && isStored(connection, later);
            });
    if (read.isCommitted() && read.getResponse()) {
      findings.addViolation(
          Property.SNAPSHOT, "a commit that began after the snapshot is in it: " + read);
    }
  }

  /** Requires that {@code fragment} takes a write through {@code gateway}, and returns its row. */
  boolean checkWrite(ClientSession session, int gateway, int fragment, Findings findings)
      throws InterruptedException {
    Probe probe = commitProbe(session, gateway, fragment, findings);
    if (probe == null) {
      return false;
    }
    Operation<?, ?> read =
        checkAvailable(session, gateway, findings, () -> readProbe(session, probe));
    if (read.isCommitted() && read.getResponse().equals(false)) {
      findings.addViolation(Property.REAL_TIME_ORDER, "a probe was not read back: " + read);
    }
    return read.isCommitted();
  }

  /** Requires that a scan of all fragments succeeds through {@code gateway}. */
  boolean checkScan(ClientSession session, int gateway, Findings findings)
      throws InterruptedException {
    return checkAvailable(
            session, gateway, findings, () -> scanProbes(session, PROBE_PREFIX + "scan"))
        .isCommitted();
  }

  /** Requires that a write, a point read and a full scan that need {@code fragment} are refused. */
  void checkRefused(ClientSession session, int gateway, int fragment, Findings findings)
      throws InterruptedException {
    Probe missing = new Probe(fragment, 0);
    List<Request> requests =
        List.of(
            () -> writeProbe(session, REFUSED_KIND, fragment),
            () -> session.runImplicit(REFUSED_KIND, missing, buildQuery(missing)::fetchRows),
            () -> scanProbes(session, REFUSED_KIND));
    for (Request request : requests) {
      session.selectNode(gateway);
      Operation<?, ?> operation = request.sendRequest();
      if (!operation.attempt().sqlState().equals("57P03")) {
        findings.addViolation(
            Property.REFUSAL, "fragment %d has no live copy: %s".formatted(fragment, operation));
      } else if (operation.attempt().getLatency().compareTo(REFUSAL_LIMIT) > 0) {
        findings.addViolation(Property.REFUSAL_LATENCY, operation.toString());
      }
    }
  }

  /** Returns the periods in which a continuous writer waited more than 200 ms for one write. */
  List<PromiseReport.Stall> findStalls() {
    List<Operation<Probe, Boolean>> slowWrites =
        writes.stream()
            .filter(write -> write.attempt().kind().equals("fragment write"))
            .filter(write -> write.attempt().getLatency().compareTo(STALL_THRESHOLD) > 0)
            .sorted(Comparator.comparingLong(write -> write.attempt().startMicros()))
            .toList();
    List<PromiseReport.Stall> stalls = new ArrayList<>();
    for (Operation<Probe, Boolean> write : slowWrites) {
      Attempt attempt = write.attempt();
      if (stalls.isEmpty() || attempt.startMicros() - stalls.getLast().startMicros() > 1_000_000) {
        stalls.add(new PromiseReport.Stall(attempt.startMicros(), new TreeMap<>()));
      }
      stalls
          .getLast()
          .millisByFragment()
          .merge(write.request().fragment, attempt.getLatency().toMillis(), Math::max);
    }
    return stalls;
  }

  /** Returns the last attempt. */
  private static Operation<?, ?> checkAvailable(
      ClientSession session, int gateway, Findings findings, Request request)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + AVAILABILITY_TIMEOUT.toNanos();
    while (true) {
      session.selectNode(gateway);
      Operation<?, ?> operation = request.sendRequest();
      if (operation.isCommitted()) {
        return operation;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        findings.addViolation(
            Property.AVAILABILITY,
            "still failing after %d s: %s".formatted(AVAILABILITY_TIMEOUT.toSeconds(), operation));
        return operation;
      }
    }
  }

  private Operation<Probe, Boolean> writeProbe(ClientSession session, String kind, int fragment)
      throws InterruptedException {
    Probe probe = new Probe(fragment, -session.createId()); // Matches WideWrite.BULK_LOAD.
    Operation<Probe, Boolean> write =
        session.runImplicit(
            kind, probe, connection -> buildInsert(probe).fetchLong(connection) == 1);
    writes.add(write);
    return write;
  }

  private static Operation<String, Long> scanProbes(ClientSession session, String kind)
      throws InterruptedException {
    return session.runImplicit(
        kind, "full scan", new SqlCall("SELECT count(*) FROM promise_probes")::fetchLong);
  }

  private SqlCall buildInsert(Probe probe) {
    return new SqlCall(
        "INSERT INTO promise_probes VALUES (?, ?, (SELECT game_id FROM promise_games WHERE game_id = 1), ?)",
        fragmentKeys[probe.fragment],
        probe.probeId,
        probe.getMarker());
  }

  private boolean isStored(Connection connection, Probe probe) throws SQLException {
    return !buildQuery(probe).fetchRows(connection).isEmpty();
  }

  private SqlCall buildQuery(Probe probe) {
    return new SqlCall(FIND_PROBE, fragmentKeys[probe.fragment], probe.probeId);
  }

  private interface Request {
    Operation<?, ?> sendRequest() throws InterruptedException;
  }
}
