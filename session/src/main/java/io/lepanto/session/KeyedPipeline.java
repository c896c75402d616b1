package io.lepanto.session;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.keyed.Invocation;
import io.lepanto.keyed.KeyedExecutor;
import io.lepanto.keyed.KeyedOutcome;
import io.lepanto.keyed.KeyedResult;
import io.lepanto.keyed.TransactionTrace;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import io.lepanto.transaction.Cancellation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects consecutive keyed statements, so that they travel to their fragments together and, if
 * they are a whole transaction, commit in that one exchange.
 *
 * <p>Meanwhile the session runs ahead and answers Parse, Bind, Describe and Close. When the outcome
 * arrives, each statement's results are inserted at its place among those responses, and whatever
 * the session did after a failed statement is undone.
 */
final class KeyedPipeline {
  /** These bound the time for which one procedure occupies its fragment's event loop. */
  private static final int MAX_STATEMENT_COUNT = 128;

  private static final long MAX_PARAMETER_BYTES = 1 << 20;

  private record Entry(
      Portal portal,
      Invocation invocation,
      ResponseQueue.Mark mark,
      Map<Long, Long> earlierSequenceValues) {}

  private final SessionState state;
  private final KeyedExecutor executor;
  private List<Entry> entries = new ArrayList<>();
  private long parameterBytes;
  private boolean hasRunInOneExchange;

  KeyedPipeline(SessionState state) {
    this.state = state;
    executor = state.services.keyedExecutor();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isFull() {
    return entries.size() >= MAX_STATEMENT_COUNT || parameterBytes >= MAX_PARAMETER_BYTES;
  }

  CompletableFuture<Void> addStatement(Portal portal) {
    state.services.metrics().countEvent(SessionMetrics.Event.KEYED_STATEMENTS);
    Invocation invocation =
        new Invocation(
            requireNonNull(portal.getQuery().keyed()),
            state.createContext(portal),
            portal.getQuery().isWrite() ? state.findFence() : null,
            state.getSettings().getTableScanPolicy());
    Map<Long, Long> earlierValues = state.sequences.getValues();
    if (portal.getQuery().features().usesSequences()) {
      return state
          .sequences
          .drawValues(state, portal.getQuery(), invocation)
          .thenAccept(computed -> addEntry(portal, computed, earlierValues));
    }
    addEntry(portal, invocation, earlierValues);
    return Session.DONE;
  }

  private void addEntry(Portal portal, Invocation invocation, Map<Long, Long> earlierValues) {
    entries.add(new Entry(portal, invocation, state.responses.createMark(), earlierValues));
    parameterBytes += portal.parameterBytes();
  }

  /** Drops the collected statements, and what the session did after them. */
  void discardStatements() {
    if (!isEmpty()) {
      state.responses.removeTail(takeEntries().getFirst().mark());
    }
  }

  /** Runs the collected statements in the session's transaction. */
  CompletableFuture<Void> runStatements() {
    SessionTransaction transaction = state.getTransaction();
    boolean mayWriteLater =
        transaction.getState() == SessionTransaction.State.EXPLICIT && !transaction.isReadOnly();
    return runInTransaction(takeEntries(), mayWriteLater ? state.trace : null);
  }

  /**
   * Runs and commits the collected statements, which must be the whole transaction, so that the
   * Sync or COMMIT that follows has nothing left to send. If the executor declines that, it runs
   * them as {@link #runStatements} does.
   */
  CompletableFuture<Void> runAndCommitStatements() {
    List<Entry> batch = takeEntries();
    SessionTransaction transaction = state.getTransaction();
    Cancellation cancellation = transaction.beginOneExchangeCommit();
    return executor
        .executeAndCommit(listInvocations(batch), transaction.getOrGeneratePriority(), cancellation)
        .thenCompose(
            outcome -> {
              transaction.finishCommit(outcome.isComplete());
              hasRunInOneExchange = !outcome.isDeclined();
              if (!outcome.isDeclined()) {
                applyOutcome(batch, outcome);
              } else if (cancellation.isRequested()) {
                applyOutcome(batch, KeyedOutcome.createFailure(Worker.createCancellation()));
              } else {
                return runInTransaction(batch, null);
              }
              return Session.DONE;
            });
  }

  /** Returns whether a transaction has run in one exchange since the last call. */
  boolean takeOneExchangeFlag() {
    boolean flag = hasRunInOneExchange;
    hasRunInOneExchange = false;
    return flag;
  }

  private CompletableFuture<Void> runInTransaction(
      List<Entry> batch, @Nullable TransactionTrace trace) {
    return executor
        .execute(state.getTransaction().openTransaction(), listInvocations(batch), trace)
        .thenAccept(outcome -> applyOutcome(batch, outcome));
  }

  private List<Entry> takeEntries() {
    List<Entry> batch = entries;
    entries = new ArrayList<>();
    parameterBytes = 0;
    return batch;
  }

  private static List<Invocation> listInvocations(List<Entry> batch) {
    List<Invocation> invocations = new ArrayList<>(batch.size());
    batch.forEach(entry -> invocations.add(entry.invocation()));
    return invocations;
  }

  private void applyOutcome(List<Entry> batch, KeyedOutcome outcome) {
    Deque<ResponseQueue.Tail> tails = new ArrayDeque<>(batch.size());
    batch.reversed().forEach(entry -> tails.push(state.responses.removeTail(entry.mark())));
    int resultCount = outcome.results().size();
    boolean hasWrite = false;
    for (Entry entry : batch) {
      hasWrite |= entry.portal().getQuery().isWrite();
    }
    for (int index = 0; index < resultCount; index++) {
      addResult(batch.get(index).portal(), outcome.results().get(index), hasWrite);
      state.responses.restoreTail(tails.pop());
    }
    DatabaseException error = outcome.error();
    if (error != null) {
      throw error;
    }
    for (int index = batch.size() - 1; index >= resultCount; index--) {
      Portal portal = batch.get(index).portal();
      state.sequences.setValues(batch.get(index).earlierSequenceValues());
      state.steps.addFirst(new Step.Restore(tails.removeLast()));
      state.steps.addFirst(
          index == resultCount ? new Step.RunAsDataflow(portal) : new Step.Requeue(portal));
    }
  }

  /**
   * Charges large rows until they are sent. Only a read may fail, as a write may have committed.
   */
  private Response reserveResponse(Response response, boolean mayHaveCommitted) {
    if (response instanceof Response.DataRows(RowChunk rows) && rows.isLarge()) {
      HeapAccount account = state.services.coordinator().getHeapBudget().getSessionAccount();
      if (mayHaveCommitted) {
        account.addBytes(rows.getByteCount());
      } else {
        account.reserveWithoutWait(rows.getByteCount());
      }
      account.assignOwner(rows.offsets(), rows.getByteCount());
    }
    return response;
  }

  private void addResult(Portal portal, KeyedResult result, boolean mayHaveCommitted) {
    PortalOutput output = portal.output();
    StatementShape shape = portal.prepared().shape();
    if (shape.returnsRows()) {
      shape.encodeRows(
          result.rows(),
          portal.resultFormats(),
          state.getSettings().getTimeZone(),
          response -> output.addResponse(reserveResponse(response, mayHaveCommitted)));
    }
    output.finishOutput(portal.getQuery().formatTag(result.rowCount()));
    output.transferResponses(state.responses);
  }
}
