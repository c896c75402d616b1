package io.lepanto.transaction.gateway;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.StatementScope;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Abort;
import io.lepanto.transaction.protocol.Messages.Execute;
import io.lepanto.transaction.protocol.Messages.Executed;
import io.lepanto.transaction.protocol.Messages.Outcome;
import io.lepanto.transaction.protocol.Messages.ProtocolStep;
import io.lepanto.transaction.protocol.Messages.Resolve;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.protocol.PrimaryRouter;
import io.lepanto.transaction.protocol.ReadSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one commit attempt on the gateway's event loop.
 *
 * <p>All participants but the last prepare in parallel. The last, the decider, then logs its own
 * writes and the decision in one entry, and delivers the decision itself. So one fragment takes one
 * round trip, and any greater number takes two. If the decider's answer is lost, the outcome is
 * fetched from its log. If a participant requires it, the decider has a decision register choose
 * the outcome.
 */
final class CommitCoordinator {
  /** The limit for a request that validates scans or bulk writes of any size. */
  private static final Duration VALIDATION_TIMEOUT = Duration.ofHours(1);

  /** One fragment's share of a commit. The fields are those of {@link Execute}. */
  record Part(int fragmentId, boolean isFirst, byte @Nullable [] procedure, ReadSet reads) {}

  /** What the participants check before they vote. */
  enum Validation {
    /** That the keys that the transaction read are unchanged. */
    KEYS,
    /** Also its scans and staged segments, which may take long. */
    FOOTPRINT,
    /**
     * That nobody has read its written keys since its snapshot, just after which it is serialized.
     */
    BACKDATED
  }

  /** Phases occur in this order. An attempt that fails to prepare skips {@code DECIDING}. */
  private enum Phase {
    PREPARING,
    /** The decider may commit, so the gateway can no longer abort by itself. */
    DECIDING,
    FINISHED
  }

  private final NodeContext node;
  private final GatewayState state;
  private final TransactionId id;
  private final long priority;
  private final long snapshotTimestamp;

  private final Validation validation;

  private final List<Part> parts;
  private final StatementScope scope;
  private final long commitSequence;
  private final List<ProcedureResult> results = new ArrayList<>();
  private final CompletableFuture<List<ProcedureResult>> completion = new CompletableFuture<>();
  private List<Executed> votes = List.of();
  private Part decider;
  private boolean usesRegister;
  private Phase phase = Phase.PREPARING;
  private boolean isAbortRequested;

  CommitCoordinator(
      NodeContext node,
      GatewayState state,
      TransactionId id,
      long priority,
      long snapshotTimestamp,
      Validation validation,
      List<Part> parts,
      StatementScope scope) {
    this.scope = scope;
    this.node = node;
    this.state = state;
    this.id = id;
    this.priority = priority;
    this.snapshotTimestamp = snapshotTimestamp;
    this.validation = validation;
    // Only a prepare record holds the snapshot, and only a decider with a register logs one.
    usesRegister = validation == Validation.BACKDATED;
    this.parts = parts;
    decider = parts.getLast();
    commitSequence = state.startCommit(id);
  }

  /** Returns the results of the parts that have procedures; it has committed unless one failed. */
  CompletableFuture<List<ProcedureResult>> commit() {
    if (parts.size() == 1) {
      onPrepared(List.of(), List.of());
    } else if (node.router().canHavePrimary(decider.fragmentId())) {
      prepare();
    } else {
      // Until their abort, prepared writes would be in doubt for every snapshot.
      abort(node.router().createUnavailableError(decider.fragmentId()));
    }
    return completion;
  }

  /**
   * Ends the attempt's lock waits. Once the decider may commit, only it is asked to abort, and its
   * answer remains the outcome.
   */
  void requestAbort() {
    if (phase != Phase.FINISHED) {
      isAbortRequested = true;
      sendAborts(phase == Phase.DECIDING ? List.of(decider) : parts);
    }
  }

  private void prepare() {
    List<Part> preparers = parts.subList(0, parts.size() - 1);
    ProtocolStep step =
        new ProtocolStep.Prepare(
            commitSequence,
            decider.fragmentId(),
            state.getFanOutPolicy().getGracePeriodMillis(parts.size()));
    List<CompletableFuture<Executed>> answers = new ArrayList<>();
    List<Integer> preparedFragmentIds = new ArrayList<>();
    node.router()
        .sendRound(
            () -> {
              for (Part part : preparers) {
                answers.add(send(part, step));
                preparedFragmentIds.add(part.fragmentId());
              }
            });
    if (validation != Validation.KEYS) {
      answers.add(send(decider, new ProtocolStep.Validate()));
      decider = new Part(decider.fragmentId(), false, null, ReadSet.EMPTY);
    }
    node.scheduler()
        .addCallbacks(
            Futures.collectAll(answers), all -> onPrepared(all, preparedFragmentIds), this::abort);
  }

  private void onPrepared(List<Executed> answers, List<Integer> preparedFragmentIds) {
    votes = answers;
    long prepareTimestamp = Messages.NO_TIMESTAMP;
    for (Executed answer : answers) {
      prepareTimestamp = Math.max(prepareTimestamp, answer.timestamp());
      usesRegister |= answer.requiresRegister();
      addResult(answer.result());
    }
    if (isAbortRequested) {
      abort(GatewayErrors.createCancellationError());
    } else if (hasFailedResult()) {
      // The decider may hold an earlier statement's error, so it runs, but does not commit.
      node.scheduler()
          .addCallbacks(send(decider, new ProtocolStep.Discard()), this::onDecided, this::abort);
    } else if (usesRegister) {
      decideWithQuorum(prepareTimestamp, preparedFragmentIds);
    } else {
      decide(prepareTimestamp, preparedFragmentIds);
    }
  }

  /** Aborts if the register is known to lack a quorum, since a proposal would stay in doubt. */
  private void decideWithQuorum(long prepareTimestamp, List<Integer> preparedFragmentIds) {
    List<Integer> acceptorIds =
        DecisionProtocol.listAcceptorIds(decider.fragmentId(), node.environment().nodeCount());
    List<Integer> unavailableIds =
        acceptorIds.stream()
            .filter(acceptorId -> !node.router().canHavePrimary(acceptorId))
            .toList();
    if (acceptorIds.size() - unavailableIds.size() < DecisionProtocol.QUORUM_SIZE) {
      abort(node.router().createUnavailableError(unavailableIds.getFirst()));
    } else {
      decide(prepareTimestamp, preparedFragmentIds);
    }
  }

  private void decide(long prepareTimestamp, List<Integer> preparedFragmentIds) {
    transitionTo(Phase.DECIDING);
    node.clock().observeTimestamp(prepareTimestamp);
    ProtocolStep step =
        new ProtocolStep.Commit(
            commitSequence,
            state.getWatermark(),
            node.clock().generateTimestamp(),
            preparedFragmentIds,
            usesRegister);
    node.scheduler().addCallbacks(send(decider, step), this::onDecided, this::onDecisionFailure);
  }

  private void onDecided(Executed answer) {
    ProcedureResult result = answer.result();
    if (!votes.isEmpty() && (hasFailedResult() || (result != null && result.isFailed()))) {
      node.scheduler()
          .addCallbacks(
              validateReads(answer), _ -> finish(result, answer.timestamp()), this::abort);
    } else {
      finish(result, answer.timestamp());
    }
  }

  /** Only a commit proves that the other participants held their locks while the decider ran. */
  private CompletableFuture<?> validateReads(Executed deciderAnswer) {
    LockedReadValidator reads = new LockedReadValidator(node.router(), id);
    for (int index = 0; index < parts.size() - 1; index++) {
      reads.addReads(parts.get(index).fragmentId(), votes.get(index).validity());
    }
    reads.addLastReads(decider.fragmentId(), deciderAnswer.validity());
    return reads.validateNewReads();
  }

  private void onDecisionFailure(DatabaseException error) {
    // Any other error, such as one in sending the answer, may have followed the decision.
    if (error.getSqlState() == SqlState.SERIALIZATION_FAILURE
        || error.getSqlState() == SqlState.CANNOT_CONNECT_NOW) {
      abort(error);
      return;
    }
    Resolve request = new Resolve(decider.fragmentId(), new CommitId(id, commitSequence));
    node.scheduler()
        .addCallbacks(
            node.router().sendIdempotent(Messages.RESOLVE, request),
            outcome -> onResolved(outcome, error),
            this::reportUnknownOutcome);
  }

  private void onResolved(Outcome outcome, DatabaseException cause) {
    if (outcome.isCommitted()) {
      byte[] response = outcome.response();
      finish(
          response == null ? null : new ProcedureResult(response, false),
          outcome.commitTimestamp());
    } else {
      abort(cause);
    }
  }

  private void reportUnknownOutcome(DatabaseException cause) {
    transitionTo(Phase.FINISHED);
    completion.completeExceptionally(cause.withUnknownOutcome());
  }

  private void finish(@Nullable ProcedureResult deciderResult, long commitTimestamp) {
    addResult(deciderResult);
    node.clock().observeTimestamp(commitTimestamp);
    if (hasFailedResult()) {
      sendAborts(parts.subList(0, parts.size() - 1));
    }
    transitionTo(Phase.FINISHED);
    completion.complete(results);
  }

  /** Ends an attempt that is known never to commit. */
  private void abort(DatabaseException error) {
    state.getFanOutPolicy().recordAbort(parts.size(), error);
    sendAborts(parts);
    transitionTo(Phase.FINISHED);
    completion.completeExceptionally(GatewayErrors.translateLostContact(error));
  }

  private void transitionTo(Phase next) {
    if (next.compareTo(phase) <= 0) {
      throw new IllegalStateException(
          "illegal commit transition: id=%s, phase=%s, next=%s".formatted(id, phase, next));
    }
    phase = next;
    if (next == Phase.FINISHED) {
      state.finishCommit(id, commitSequence);
    }
  }

  private void sendAborts(List<Part> recipients) {
    node.router()
        .sendRound(
            () -> {
              for (Part part : recipients) {
                node.router().sendIdempotent(Messages.ABORT, new Abort(part.fragmentId(), id));
              }
            });
  }

  private void addResult(@Nullable ProcedureResult result) {
    if (result != null) {
      results.add(result);
    }
  }

  private boolean hasFailedResult() {
    for (ProcedureResult result : results) {
      if (result.isFailed()) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<Executed> send(Part part, ProtocolStep step) {
    Execute request =
        new Execute(
            part.fragmentId(),
            id,
            priority,
            part.isFirst(),
            snapshotTimestamp,
            part.procedure(),
            part.reads(),
            validation == Validation.BACKDATED,
            step,
            scope);
    boolean hasSnapshot = snapshotTimestamp != Messages.NO_TIMESTAMP;
    Duration timeout = hasSnapshot ? VALIDATION_TIMEOUT : PrimaryRouter.REQUEST_TIMEOUT;
    return node.router().sendOnce(Messages.EXECUTE, request, timeout);
  }
}
