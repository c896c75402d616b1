package io.lepanto.transaction;

import io.lepanto.common.table.ScanConstraint;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An open serializable transaction at its gateway. Methods may be called from any thread and take
 * effect in call order; futures behave as those of {@link TransactionManager}. The caller runs one
 * statement at a time, and calls {@link #rollback} or {@link #abortStatement} after any error or
 * failed result.
 */
public interface Transaction {
  /** Returns the transaction's snapshot, which the first call takes. It is pinned until the end. */
  CompletableFuture<Snapshot> getSnapshot();

  /** Returns whether an earlier call has taken or imported a snapshot. */
  default boolean hasSnapshot() {
    return false;
  }

  /**
   * Returns an identifier for {@link #importSnapshot} on any node. It stays valid while a
   * transaction uses the snapshot and for 30 seconds afterwards, even if this gateway dies.
   */
  CompletableFuture<String> exportSnapshot();

  /**
   * Adopts an exported snapshot. Fails with 22023 for a malformed identifier, and with 25001 if the
   * transaction has been used. Reads of an expired snapshot fail with 72000.
   */
  CompletableFuture<Void> importSnapshot(String identifier);

  /**
   * Runs {@code calls} in parallel under locks, at most one for each fragment, and returns their
   * results in order. If the transaction has a snapshot, a locked read of a row that changed after
   * it fails with 40001.
   */
  CompletableFuture<List<ProcedureResult>> execute(List<ProcedureCall> calls);

  /** Runs read-only {@code calls} without locks, on the snapshot plus the transaction's writes. */
  CompletableFuture<List<ProcedureResult>> readSnapshot(List<ProcedureCall> calls);

  /**
   * Runs read-only {@code calls} for a transaction that is expected to write. Unless it has a
   * snapshot, they take locks and involve no other fragment. Until the transaction's first {@link
   * #execute} or write the locks are <em>tentative</em>: any writer aborts their holder at once.
   */
  CompletableFuture<List<ProcedureResult>> readBeforeWrite(List<ProcedureCall> calls);

  /**
   * Records a scan of the snapshot. If the transaction also writes, it commits only if no matching
   * row has changed since, or if nobody has since read what it writes. For a replicated table, one
   * fragment is enough.
   */
  void recordScan(long tableId, ScanConstraint constraint, Collection<Integer> fragmentIds);

  /**
   * Makes the primaries of {@code fragmentIds} participants, if they are not yet, so that {@link
   * FragmentAccess#openWriter} works there. Takes the snapshot if there is none.
   *
   * @return the same as {@link #getHandle}
   */
  CompletableFuture<TransactionHandle> enlistFragments(Collection<Integer> fragmentIds);

  /**
   * Like {@link #enlistFragments}, for a last statement that reads and writes only participants. A
   * new snapshot then covers only those, so its cost does not grow with the cluster. Afterwards any
   * operation but {@link #commit} and {@link #rollback} fails with 0A000.
   */
  CompletableFuture<TransactionHandle> enlistLastFragment(int fragmentId);

  /**
   * Enlists again those of {@code fragmentIds} that the last {@link #enlistFragments} added and
   * that have lost their participant since, and returns them. All the statement's writers must have
   * ended, and the caller must now repeat its writes to those fragments, or roll back.
   */
  CompletableFuture<List<Integer>> replaceLostParticipants(Collection<Integer> fragmentIds);

  /** Returns what other nodes need to scan for the next statement. Takes the snapshot if needed. */
  CompletableFuture<TransactionHandle> getHandle();

  /**
   * From now until its commit begins, the transaction is aborted within about a second if another
   * waits for its locks. Its next write or its commit then fails with 40001.
   */
  void allowPreemption();

  /**
   * From its next request on, the transaction wins lock conflicts with all that have a lower {@code
   * level}, and with those that took the same level earlier. Every transaction starts at level 0,
   * and a retry keeps its position.
   *
   * @param level at most 7
   */
  void takePrecedence(int level);

  /** Makes it younger than every transaction that has not done so. Must precede its first call. */
  void yieldPrecedence();

  /** Makes later lock waits fail with 55P03 after {@code timeoutMillis}, unless that is 0. */
  void setLockTimeout(int timeoutMillis);

  /** Begins the calls whose locks {@link #releaseStatementLocks} releases. It sends no message. */
  void beginStatement();

  /**
   * Releases the locks that calls have added since {@link #beginStatement}. Those calls must have
   * written nothing, and the caller discards their results.
   */
  CompletableFuture<Void> releaseStatementLocks();

  /** Returns the id of a new savepoint. It sends no message, and needs no release. */
  CompletableFuture<Integer> createSavepoint();

  /**
   * Fails calls in progress with 57014, and all later ones until {@link #rollbackToSavepoint}. The
   * transaction keeps its locks and writes.
   */
  void abortStatement();

  /**
   * Undoes the writes since a savepoint, which stays valid while later ones do not. What was read
   * since then must still hold at the commit, so its locks remain, as shared ones. After 40001 or
   * 57P03 the transaction may have ended, and this fails too.
   */
  CompletableFuture<Void> rollbackToSavepoint(int savepointId);

  /** Commits. Whatever the result, the transaction has ended. */
  CompletableFuture<Void> commit();

  /**
   * Aborts at once, failing calls in progress with 57014. Does nothing once {@link #commit} has
   * been called or the transaction has ended.
   */
  void rollback();
}
