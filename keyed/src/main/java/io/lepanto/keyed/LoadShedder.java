package io.lepanto.keyed;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a gateway's transactions for a fragment that has fallen behind, so that the admitted ones
 * stay fast and memory stays bounded (journal/overload.md). Confined to the event loop.
 *
 * <p>A fragment is behind if many transactions are outstanding there, and either most of its recent
 * answers were late or it has stopped answering. Transactions that wait for a lock meet only the
 * first condition, so they do not cause the refusal of others.
 */
final class LoadShedder {
  /** How many transactions all gateways together may always have outstanding at one fragment. */
  static final int FRAGMENT_WINDOW = 512;

  static final long LATE_NANOS = Duration.ofMillis(50).toNanos();
  static final long MAX_OUTSTANDING_BYTES = 64 << 20;

  private static final int MIN_GATEWAY_WINDOW = 8;

  /** How often a fragment that is behind is still sent a transaction, which may show otherwise. */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private static final class Backlog {
    int outstandingCount;

    /** One bit for each of the last 32 answers, set if it was late. */
    int lateAnswerBits;

    long progressNanos;
    long admissionNanos;
  }

  private final Clock clock;
  private final Backlog[] backlogs;
  private final int window;
  private long outstandingBytes;

  LoadShedder(Clock clock, int fragmentCount) {
    this.clock = clock;
    backlogs = new Backlog[fragmentCount];
    Arrays.setAll(backlogs, _ -> new Backlog());
    window = Math.max(MIN_GATEWAY_WINDOW, FRAGMENT_WINDOW / fragmentCount);
  }

  /** An admitted transaction. */
  record Permit(int fragmentId, long byteCount, long startNanos) {}

  /** Admits a transaction of {@code byteCount} bytes, or returns null. */
  @Nullable Permit tryAcquire(int fragmentId, long byteCount) {
    Backlog backlog = backlogs[fragmentId];
    long nanos = clock.getNanos();
    if (isBehind(backlog, nanos) || outstandingBytes + byteCount > MAX_OUTSTANDING_BYTES) {
      return null;
    }
    if (backlog.outstandingCount++ == 0) {
      backlog.progressNanos = nanos;
    }
    backlog.admissionNanos = nanos;
    outstandingBytes += byteCount;
    return new Permit(fragmentId, byteCount, nanos);
  }

  void releasePermit(Permit permit) {
    Backlog backlog = backlogs[permit.fragmentId()];
    backlog.progressNanos = clock.getNanos();
    backlog.outstandingCount--;
    boolean isLate = backlog.progressNanos - permit.startNanos() > LATE_NANOS;
    backlog.lateAnswerBits = backlog.lateAnswerBits << 1 | (isLate ? 1 : 0);
    outstandingBytes -= permit.byteCount();
  }

  /** Clients recognize the routine, and back off instead of changing nodes. */
  DatabaseException createRefusal(int fragmentId) {
    String message =
        "fragment "
            + fragmentId
            + " is overloaded, and the transaction was not applied: outstandingTransactions="
            + backlogs[fragmentId].outstandingCount
            + ", outstandingBytes="
            + outstandingBytes;
    return new DatabaseException(
        new ErrorReport(
            SqlState.CANNOT_CONNECT_NOW,
            message,
            Map.of(
                ErrorField.HINT,
                "Retry after a delay.",
                ErrorField.ROUTINE,
                "RefuseFragmentOverload")));
  }

  private boolean isBehind(Backlog backlog, long nanos) {
    if (backlog.outstandingCount < window
        || nanos - backlog.admissionNanos >= PROBE_INTERVAL_NANOS) {
      return false;
    }
    return Integer.bitCount(backlog.lateAnswerBits) > Integer.SIZE / 2
        || nanos - backlog.progressNanos > LATE_NANOS;
  }
}
