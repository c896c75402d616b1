package io.lepanto.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.AnswerHistory.Attempt;
import io.lepanto.session.SimulatedConnection.Answer;
import io.lepanto.session.response.Response;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import io.lepanto.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs transactions of every form through random gateways, while their sessions are canceled,
 * terminated, closed, delayed and timed out. After an unknown outcome it repeats the key, or fences
 * the session and reads the key. Some blocks make further changes after a savepoint, and roll those
 * back whether or not they fail.
 */
final class SimulatedClient {
  private static final Settings DEFAULT_SETTINGS =
      Settings.createForRole(SessionRole.ADMINISTRATOR);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(80);
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(3);

  /** {@code isUndone} means that the next round trip begins with ROLLBACK TO. */
  private record RoundTrip(List<Request> requests, boolean isUndone) {
    void addStatement(SimulatedSql sql, long... parameters) {
      requests.addAll(sql.createRequests(parameters));
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final AnswerHistory history;
  private final Supplier<SimulatedGateway> gateways;
  private SimulatedConnection connection;
  private String fenceToken = "";
  private boolean isStopping;
  private boolean isStopped;

  SimulatedClient(
      Simulation simulation, AnswerHistory history, Supplier<SimulatedGateway> gateways) {
    this.simulation = simulation;
    this.history = history;
    this.gateways = gateways;
    random = simulation.getRandom();
    connection = openConnection();
  }

  /** Sends {@code requests} on a new, undisturbed connection. */
  CompletableFuture<Answer> sendSeparately(List<Request> requests) {
    SimulatedConnection other =
        new SimulatedConnection(simulation, gateways.get(), DEFAULT_SETTINGS);
    return other
        .sendRequests(requests, Duration.ZERO, LONG_TIMEOUT)
        .whenComplete((_, _) -> other.runOnSession(Duration.ZERO, Session::close));
  }

  void startTransaction() {
    isStopped = isStopping;
    if (!isStopped) {
      simulation.schedule(
          drawDelay(10), () -> runAttempt(history.addAttempt(random.nextLong(-5, 6))));
    }
  }

  void requestStop() {
    isStopping = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  private void runAttempt(Attempt attempt) {
    List<List<Request>> statements = new ArrayList<>();
    // Every fourth attempt finds its account by an index, and another fourth moves an index entry.
    boolean movesEntry = attempt.number % 4 == 1;
    SimulatedSql update =
        attempt.number % 4 == 3 ? SimulatedSql.UPDATE_BY_ALIAS : SimulatedSql.UPDATE_ACCOUNT;
    statements.add(
        SimulatedSql.INSERT_ENTRY.createRequests(
            attempt.key, movesEntry ? -attempt.number : attempt.number));
    if (movesEntry) {
      statements.add(SimulatedSql.MOVE_ENTRY.createRequests(attempt.key, attempt.number));
    }
    statements.add(random.nextInt(2), update.createRequests(attempt.accountId, attempt.amount));
    boolean isBlock = random.nextBoolean();
    boolean commits = !isBlock || random.nextInt(8) > 0;
    if (isBlock) {
      statements.addFirst(SimulatedSql.BEGIN.createRequests());
      statements.add((commits ? SimulatedSql.COMMIT : SimulatedSql.ROLLBACK).createRequests());
    }
    List<RoundTrip> roundTrips = new ArrayList<>();
    for (List<Request> statement : statements) {
      if (isBlock && !roundTrips.isEmpty() && random.nextInt(6) == 0) {
        addSubtransaction(attempt, roundTrips);
      } else if (roundTrips.isEmpty() || (isBlock && random.nextInt(4) == 0)) {
        roundTrips.add(new RoundTrip(new ArrayList<>(), false));
      }
      roundTrips.getLast().requests().addAll(statement);
      if (random.nextInt(10) == 0) {
        roundTrips.getLast().requests().add(new Request.Flush());
      }
    }
    sendRoundTrips(attempt, roundTrips, commits);
    if (attempt.number % 4 == 2) {
      checkJoinConsistency(attempt.accountId);
    }
  }

  /** A join outside a block reads the account in its first and third stage, without a snapshot. */
  private void checkJoinConsistency(long accountId) {
    long otherId = (accountId + 1) % AnswerHistory.ACCOUNT_COUNT;
    sendSeparately(SimulatedSql.READ_VERSION_TWICE.createRequests(accountId, otherId))
        .thenAccept(
            answer -> {
              if (answer.isSuccess()) {
                // The future would swallow an assertion error.
                simulation.schedule(
                    Duration.ZERO,
                    () ->
                        assertThat(answer.values())
                            .as("version difference within one join")
                            .containsExactly(0L));
              }
            });
  }

  private void addSubtransaction(Attempt attempt, List<RoundTrip> roundTrips) {
    roundTrips.getLast().addStatement(SimulatedSql.SAVEPOINT);
    RoundTrip undone = new RoundTrip(new ArrayList<>(), true);
    undone.addStatement(SimulatedSql.ADD_PAYLOAD, attempt.key);
    undone.addStatement(SimulatedSql.INNER_SAVEPOINT);
    undone.addStatement(
        SimulatedSql.CHANGE_ACCOUNT,
        random.nextLong(AnswerHistory.ACCOUNT_COUNT),
        random.nextInt(3) == 0 ? -1_000_000 : 1000);
    undone.addStatement(
        random.nextBoolean() ? SimulatedSql.INNER_RELEASE : SimulatedSql.INNER_ROLLBACK);
    undone.addStatement(SimulatedSql.INSERT_ENTRY, attempt.key, attempt.number);
    roundTrips.add(undone);
    roundTrips.add(
        new RoundTrip(new ArrayList<>(SimulatedSql.ROLLBACK_TO.createRequests()), false));
    if (random.nextBoolean()) {
      roundTrips.getLast().addStatement(SimulatedSql.RELEASE);
    }
  }

  private void sendRoundTrips(Attempt attempt, List<RoundTrip> roundTrips, boolean commits) {
    RoundTrip roundTrip = roundTrips.removeFirst();
    boolean endsSession = random.nextInt(3) == 0 && disturbSession(connection);
    Duration delay = random.nextInt(6) == 0 ? drawDelay(14) : Duration.ZERO;
    Duration timeout = endsSession || random.nextInt(8) > 0 ? SHORT_TIMEOUT : LONG_TIMEOUT;
    connection
        .sendRequests(roundTrip.requests(), delay, timeout)
        .thenAccept(
            answer -> {
              attempt.recordAnswer(answer, commits && roundTrips.isEmpty());
              boolean recovers =
                  roundTrip.isUndone() && answer.ready() == Response.Ready.IN_FAILED_TRANSACTION;
              if ((answer.isSuccess() || recovers) && !roundTrips.isEmpty()) {
                sendRoundTrips(attempt, roundTrips, commits);
              } else {
                finishAttempt(attempt, answer.ready() == Response.Ready.IDLE && !endsSession);
              }
            });
  }

  private void finishAttempt(Attempt attempt, boolean isReusable) {
    String token = fenceToken;
    boolean isUnknown = attempt.getStatus() == AnswerHistory.Status.UNKNOWN;
    if (isUnknown || !isReusable) {
      connection.runOnSession(
          random.nextBoolean() ? Duration.ZERO : Duration.ofMillis(300), Session::close);
      connection = openConnection();
    }
    if (!isUnknown || isStopping) {
      startTransaction();
    } else if (random.nextBoolean()) {
      runAttempt(history.addAttempt(attempt.key, attempt.amount));
    } else {
      resolveOutcome(attempt, token).thenRun(this::startTransaction);
    }
  }

  private CompletableFuture<Void> resolveOutcome(Attempt attempt, String token) {
    return sendSeparately(List.of(new Request.Query("CALL lepanto_fence('" + token + "')")))
        .thenCompose(
            fence ->
                fence.isSuccess()
                    ? sendSeparately(SimulatedSql.READ_ATTEMPT.createRequests(attempt.key))
                    : CompletableFuture.completedFuture(fence))
        .thenAccept(
            read -> {
              if (read.isSuccess()) {
                attempt.recordFencedRead(read.values());
              }
            });
  }

  /**
   * Schedules an event within about the time of a commit, and returns whether it ends the session.
   */
  private boolean disturbSession(SimulatedConnection target) {
    if (random.nextBoolean()) {
      Duration duration = drawDelay(11);
      target.runOnSession(drawDelay(6), _ -> target.blockWrites(duration));
    }
    int choice = random.nextInt(5);
    target.runOnSession(
        drawDelay(8),
        switch (choice) {
          case 0 -> Session::close;
          case 1, 2 ->
              session ->
                  session.terminateSession(
                      new DatabaseException(SqlState.ADMIN_SHUTDOWN, "terminated"));
          default -> session -> session.cancelStatement(Worker.createCancellation());
        });
    return choice <= 2;
  }

  private SimulatedConnection openConnection() {
    fenceToken = Long.toHexString(random.nextLong());
    Settings settings = DEFAULT_SETTINGS.withValue(Setting.LEPANTO_FENCE_TOKEN, fenceToken);
    for (Setting timeout :
        List.of(
            Setting.STATEMENT_TIMEOUT,
            Setting.LOCK_TIMEOUT,
            Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
            Setting.LOCK_PREEMPTION_TIMEOUT)) {
      if (random.nextInt(4) == 0) {
        settings = settings.withValue(timeout, Long.toString(1 + drawDelay(10).toMillis()));
      }
    }
    return new SimulatedConnection(simulation, gateways.get(), settings);
  }

  /** Draws 50 microseconds, doubled up to {@code maxDoublingCount} times. */
  private Duration drawDelay(int maxDoublingCount) {
    return Duration.ofNanos(
        (long) (50_000 * StrictMath.pow(2, random.nextDouble(maxDoublingCount))));
  }
}
