package io.lepanto.transaction;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A gateway's entry to transactions. Every method may be called from any thread and never blocks.
 * Futures complete on the event loop, within a bounded time, and fail with a {@code
 * DatabaseException}: 40001 and 57P03 mean that nothing was applied, 40003 that the outcome is
 * unknown.
 */
public interface TransactionManager {
  /** Opens a transaction, which costs nothing until it is used, and must then be ended. */
  Transaction beginTransaction();

  /** Opens a transaction with the priority of {@code aborted}, so that retries cannot starve. */
  Transaction beginRetry(Transaction aborted);

  /** Returns the priority in lock conflicts of a transaction that begins now. */
  long generatePriority();

  /**
   * Runs {@code calls}, at most one for each fragment, as one attempt of a transaction. It commits
   * unless a result is failed. A conflict or a failover that aborts it gives 40001.
   *
   * <p>The last call runs after the others have prepared, decides the outcome and holds its locks
   * for the shortest time, so it should be the one most likely to be contended.
   *
   * @param priority the same for all attempts of a transaction, so that retries cannot starve
   * @param cancellation an attempt that it aborts fails with 40001
   * @return a result for each call, in order, even if some are failed. A failed result rests on
   *     durable, current rows.
   */
  CompletableFuture<List<ProcedureResult>> executeAndCommit(
      List<ProcedureCall> calls, long priority, Cancellation cancellation);

  /** Runs {@code calls} as the only attempt of a transaction that nobody cancels. */
  default CompletableFuture<List<ProcedureResult>> executeAndCommit(List<ProcedureCall> calls) {
    return executeAndCommit(calls, generatePriority(), new Cancellation());
  }

  /** Runs each of {@code calls} as a transaction of its own. They may share messages. */
  default CompletableFuture<Void> commitSeparately(List<ProcedureCall> calls) {
    return CompletableFuture.allOf(
        calls.stream()
            .map(call -> executeAndCommit(List.of(call)))
            .toArray(CompletableFuture[]::new));
  }

  /**
   * Completes once the commits that this node has begun so far have ended, and every request that
   * it has sent, also before a restart, has reached its handler or is lost. It needs every node.
   */
  CompletableFuture<Void> flushCommits();

  /** Runs a read-only call as a transaction of its own: linearizable, and without locks. */
  CompletableFuture<ProcedureResult> readLatest(ProcedureCall call);

  /**
   * Like {@link #readLatest}, but does not prevent a backdated commit of the rows that it reads. It
   * suits a cache whose every use is validated.
   */
  default CompletableFuture<ProcedureResult> readAcknowledged(ProcedureCall call) {
    return readLatest(call);
  }

  /**
   * Like {@link #readLatest}, but never waits for a prepared transaction. It may therefore miss an
   * acknowledged commit, and suits only a cache whose every use is validated.
   */
  CompletableFuture<ProcedureResult> readApplied(ProcedureCall call);
}
