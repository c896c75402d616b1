package io.lepanto.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Judges the answers that clients received by the table in docs/guarantees.md and the final state.
 */
final class AnswerHistory {
  static final int ACCOUNT_COUNT = 4;

  /** The errors that the workload can cause, and that mean that nothing was applied. */
  private static final Set<String> NOT_APPLIED_STATES =
      Set.of(
          "23505", "23514", "25P03", "40001", "53100", "55000", "55P03", "57014", "57P01", "57P03");

  enum Status {
    COMMITTED,
    NOT_APPLIED,
    UNKNOWN
  }

  /** A transaction that inserts the entry {@code key}, and adds {@code amount} to an account. */
  static final class Attempt {
    final long number;
    final long key;
    final long accountId;
    final long amount;
    private Status status = Status.UNKNOWN;
    private String sqlState = "";
    private final List<Long> versions = new ArrayList<>();

    private Attempt(long number, long key, long amount) {
      this.number = number;
      this.key = key;
      this.amount = amount;
      accountId = key % ACCOUNT_COUNT;
    }

    Status getStatus() {
      return status;
    }

    /** Records the answer to a round trip, which included the commit if {@code isCommitSent}. */
    void recordAnswer(SimulatedConnection.Answer answer, boolean isCommitSent) {
      sqlState = answer.sqlState();
      versions.addAll(answer.values());
      if (!isCommitSent || NOT_APPLIED_STATES.contains(sqlState)) {
        status = Status.NOT_APPLIED;
      } else {
        status = answer.isSuccess() ? Status.COMMITTED : Status.UNKNOWN;
      }
    }

    /** Records what a read of the key returned after the attempt's session had been fenced. */
    void recordFencedRead(List<Long> storedNumbers) {
      status = storedNumbers.contains(number) ? Status.COMMITTED : Status.NOT_APPLIED;
    }

    @Override
    public String toString() {
      return "attempt=%d, key=%d, status=%s, sqlState=%s".formatted(number, key, status, sqlState);
    }
  }

  /** Reads the final state. */
  @FunctionalInterface
  interface Reader {
    List<Long> readValues(SimulatedSql query, long id);
  }

  private final List<Attempt> attempts = new ArrayList<>();

  /** Returns an attempt with a new key. */
  Attempt addAttempt(long amount) {
    return addAttempt(attempts.size(), amount);
  }

  Attempt addAttempt(long key, long amount) {
    attempts.add(new Attempt(attempts.size(), key, amount));
    return attempts.getLast();
  }

  void checkAnswers(Reader reader, boolean hasDiskBeenFull) {
    List<Attempt> applied = new ArrayList<>();
    for (Attempt attempt : attempts) {
      List<Long> storedNumbers = reader.readValues(SimulatedSql.READ_ATTEMPT, attempt.key);
      boolean isApplied = storedNumbers.contains(attempt.number);
      assertThat(attempt.status)
          .as("untrue answer: %s", attempt)
          .isNotEqualTo(isApplied ? Status.NOT_APPLIED : Status.COMMITTED);
      assertThat(reader.readValues(SimulatedSql.READ_BY_ATTEMPT, attempt.number))
          .as("partial transaction: index entry of %s", attempt)
          .isEqualTo(isApplied ? List.of(attempt.key) : List.of());
      if (attempt.sqlState.equals("23505")) {
        assertThat(storedNumbers).as("duplicate of no row: %s", attempt).isNotEmpty();
      } else if (attempt.sqlState.equals("53100")) {
        assertThat(hasDiskBeenFull).as("no disk was full: %s", attempt).isTrue();
      } else if (!NOT_APPLIED_STATES.contains(attempt.sqlState)) {
        assertThat(attempt.sqlState)
            .as("undocumented error: %s", attempt)
            .isIn("", "40003", SimulatedConnection.TIMEOUT);
      }
      if (isApplied) {
        applied.add(attempt);
      }
    }
    assertThat(applied).as("applied transactions").isNotEmpty();
    LongStream.range(0, ACCOUNT_COUNT)
        .forEach(accountId -> checkAccount(reader, accountId, applied));
  }

  /** Each applied entry has changed its account exactly once, and returned a version of its own. */
  private static void checkAccount(Reader reader, long accountId, List<Attempt> applied) {
    List<Attempt> updates =
        applied.stream().filter(attempt -> attempt.accountId == accountId).toList();
    assertThat(reader.readValues(SimulatedSql.READ_VERSION, accountId))
        .as("partial transaction: version of accountId=%d", accountId)
        .containsExactly((long) updates.size());
    assertThat(reader.readValues(SimulatedSql.READ_BALANCE, accountId))
        .as("partial transaction: balance of accountId=%d", accountId)
        .containsExactly(updates.stream().mapToLong(attempt -> attempt.amount).sum());
    assertThat(
            updates.stream()
                .filter(attempt -> attempt.sqlState.isEmpty())
                .flatMap(attempt -> attempt.versions.stream()))
        .as("returned versions of accountId=%d", accountId)
        .doesNotHaveDuplicates()
        .allMatch(version -> version >= 1 && version <= updates.size());
  }
}
