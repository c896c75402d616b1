/*
 * Two-phase commit (docs/transactions.md) of one transaction with a prepared participant and a
 * decider. Each has a replicated log, which failover.pml justifies: a failover may lose records
 * that are not yet applied, drops all volatile state, and leaves a deposed primary that answers from
 * an old state unless it confirms its epoch.
 *
 * A message that has been sent may arrive at any later time, repeatedly or never, except that an
 * Execute request takes effect at most once. Any timeout may fire at any time, and the gateway may
 * stop. The transaction must be atomic, be reported truthfully, and leave no lock behind.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
mtype = {
  NONE, PREPARED, COMMITTED, ABORTED, UNKNOWN,
  AWAITS_VOTE, AWAITS_DECISION, AWAITS_OUTCOME
};

/* The gateway. Once it has a result, its watermark has passed the commit. */
mtype gateway = AWAITS_VOTE;
#define HAS_RESULT (gateway == COMMITTED || gateway == ABORTED || gateway == UNKNOWN)

/* The participant's applied state, and that of its current primary. */
mtype participant = NONE;
bit isPreparePending, holdsLocks, hasFailedOver, hasStalePrimary, hasRivalWritten;

/* The decider's applied state, and its records that are not yet applied. */
mtype outcome = NONE;
bit hasWrites, hasDecision, isBelowWatermark;
bit isCommitPending;

/* Messages. */
bit prepareRequest = 1, vote, commitRequest, commitAnswer, abortMessage;
bit resolveRequest, resolvedCommit, resolvedAbort, decisionMessage, acknowledgement;

/* What OutcomeTable.findOutcome returns. */
#define KNOWN_COMMIT ((isBelowWatermark && hasDecision) || outcome == COMMITTED)
#define KNOWN_ABORT ((isBelowWatermark && !hasDecision) || outcome == ABORTED)

#ifdef WITHOUT_OUTCOME_CHECK
#define IS_REFUSED isBelowWatermark
#elif defined(WITHOUT_WATERMARK_FENCE)
#define IS_REFUSED (outcome != NONE)
#else
#define IS_REFUSED (isBelowWatermark || outcome != NONE)
#endif

#define IS_SAFE ( \
    (!hasWrites || participant == PREPARED || participant == COMMITTED) \
    && (participant != COMMITTED || hasWrites) \
    && (gateway != COMMITTED || hasWrites) \
    && (gateway != ABORTED || !hasWrites) \
    && !(hasWrites && hasRivalWritten))

#define STEP(guard, action) :: d_step { guard; action; assert(IS_SAFE) }

active proctype protocol() {
  do
  /* The gateway. */
  STEP(gateway == AWAITS_VOTE && vote, gateway = AWAITS_DECISION; commitRequest = 1)
  STEP(gateway == AWAITS_VOTE, gateway = ABORTED; abortMessage = 1)
  STEP(gateway == AWAITS_DECISION && commitAnswer, gateway = COMMITTED)
#ifdef WITHOUT_OUTCOME_QUERY
  STEP(gateway == AWAITS_DECISION, gateway = ABORTED; abortMessage = 1)
#endif
  STEP(gateway == AWAITS_DECISION, gateway = AWAITS_OUTCOME; resolveRequest = 1)
  STEP(gateway == AWAITS_OUTCOME && resolvedCommit, gateway = COMMITTED)
  STEP(gateway == AWAITS_OUTCOME && resolvedAbort, gateway = ABORTED; abortMessage = 1)
  STEP(!HAS_RESULT, gateway = UNKNOWN)

  /* The participant. */
  STEP(prepareRequest, prepareRequest = 0)
  STEP(prepareRequest, prepareRequest = 0; isPreparePending = 1; holdsLocks = 1)
#ifdef WITHOUT_DURABLE_VOTE
  STEP(isPreparePending && !vote, vote = 1)
#endif
  STEP(isPreparePending, isPreparePending = 0; participant = PREPARED; vote = 1)
  STEP(isPreparePending, isPreparePending = 0; participant = PREPARED)
  STEP(!hasFailedOver,
       hasFailedOver = 1;
       hasStalePrimary = (participant != PREPARED);
       isPreparePending = 0;
#ifdef WITHOUT_LOGGED_LOCKS
       holdsLocks = 0
#else
       holdsLocks = (participant == PREPARED)
#endif
  )
  STEP(participant == PREPARED && !holdsLocks && !hasRivalWritten, hasRivalWritten = 1)
#ifndef WITHOUT_RESOLUTION
  STEP(participant == PREPARED && !resolveRequest, resolveRequest = 1)
#endif
  STEP(participant == PREPARED && (decisionMessage || resolvedCommit),
       participant = COMMITTED; holdsLocks = 0)
  STEP(participant == PREPARED && resolvedAbort, participant = ABORTED; holdsLocks = 0)
  STEP(participant == PREPARED && abortMessage, participant = ABORTED; holdsLocks = 0)
  STEP(decisionMessage && participant != PREPARED && !acknowledgement, acknowledgement = 1)
#ifdef WITHOUT_CONFIRMED_ACKNOWLEDGEMENT
  STEP(decisionMessage && hasStalePrimary && !acknowledgement, acknowledgement = 1)
#endif

  /*
   * The decider. Its pending records are applied in any order, or lost. IS_REFUSED is tested in log
   * order, which CommitFence does at the time of the append.
   */
  STEP(commitRequest, commitRequest = 0)
  STEP(commitRequest, commitRequest = 0; isCommitPending = 1)
  STEP(isCommitPending, isCommitPending = 0)
  STEP(isCommitPending && !IS_REFUSED,
       isCommitPending = 0; outcome = COMMITTED; hasWrites = 1; hasDecision = 1; commitAnswer = 1)
  STEP(hasDecision && !decisionMessage, decisionMessage = 1)
  STEP(hasDecision && acknowledgement, hasDecision = 0)
  STEP(HAS_RESULT && !isBelowWatermark,
       isBelowWatermark = 1;
#ifdef WITHOUT_DECISION_RETENTION
       hasDecision = 0;
#endif
       outcome = NONE)
  STEP(resolveRequest && KNOWN_COMMIT && !resolvedCommit, resolvedCommit = 1)
  STEP(resolveRequest && KNOWN_ABORT && !resolvedAbort, resolvedAbort = 1)
#ifdef WITHOUT_LOGGED_ABORT
  STEP(resolveRequest && !KNOWN_COMMIT && !resolvedAbort, resolvedAbort = 1)
#endif
  STEP(resolveRequest && !KNOWN_COMMIT && !KNOWN_ABORT, outcome = ABORTED)

  :: else -> break
  od;
  assert(!holdsLocks && participant != PREPARED && !hasDecision)
}
