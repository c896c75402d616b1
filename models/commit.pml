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
 * The transaction may use a decision register: Paxos on the decider and two more fragments. From some
 * moment on, one of the three may be unavailable for good, and the participant must still end.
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
bit hasDecision, isBelowWatermark, hasProposed, hasProposal;
bit isCommitPending;

/* Whether the decider has logged a commit, or the register has chosen one. */
bit isCommitted;

/* The register. Acceptor 0 is the decider, and acceptor 1 proposes in its place. */
#define NO_OUTAGE_YET 4
#define NO_OUTAGE 3
#define LAST_BALLOT 2
typedef Acceptor { byte promised, accepted; mtype value = NONE }
typedef Ballot { bit isStarted, isRecovery; byte promises, accepts, latest; mtype value = NONE }
Acceptor acceptors[3];
Ballot ballots[LAST_BALLOT + 1];
bit usesRegister;
byte unavailable = NO_OUTAGE_YET;

/* Messages. */
bit prepareRequest = 1, vote, commitRequest, commitAnswer, abortMessage;
bit resolveRequest, resolvedCommit, resolvedAbort, decisionMessage, acknowledgement;

/* What OutcomeTable.findOutcome returns. */
#define KNOWN_COMMIT ((isBelowWatermark && hasDecision) || outcome == COMMITTED)
#define KNOWN_ABORT (MAY_ABORT && ((isBelowWatermark && !hasDecision) || outcome == ABORTED))

#ifdef WITHOUT_BINDING_PROPOSAL
#define MAY_ABORT true
#else
#define MAY_ABORT !hasProposal
#endif

#ifdef WITHOUT_OUTCOME_CHECK
#define IS_REFUSED isBelowWatermark
#elif defined(WITHOUT_WATERMARK_FENCE)
#define IS_REFUSED (outcome != NONE)
#else
#define IS_REFUSED (isBelowWatermark || outcome != NONE)
#endif

#define IS_SAFE ( \
    (!isCommitted || participant == PREPARED || participant == COMMITTED) \
    && (participant != COMMITTED || isCommitted) \
    && (gateway != COMMITTED || isCommitted) \
    && (!isCommitted || (gateway != ABORTED && outcome != ABORTED && !hasRivalWritten)))

#define STEP(guard, action) :: d_step { guard; action; assert(IS_SAFE) }
#define DECIDER_STEP(guard, action) STEP(unavailable != 0 && (guard), action)

/* Sets of acceptors are bit masks, and all quorums are stored as the full set. */
#ifdef WITHOUT_QUORUM
#define IS_QUORUM(set) (set != 0)
#else
#define IS_QUORUM(set) ((set & (set - 1)) != 0)
#endif
#define LACKS(set, a) (!IS_QUORUM(set) && (set & (1 << a)) == 0)
#define ADD(set, a) set = set | (1 << a); set = (IS_QUORUM(set) -> 7 : set)
#define HAS_CHOSEN(b, result) (IS_QUORUM(ballots[b].accepts) && ballots[b].value == result)

#ifdef WITHOUT_PROMISE
#define MAY_VOTE(a, b) (unavailable != a)
#else
#define MAY_VOTE(a, b) (unavailable != a && acceptors[a].promised <= b)
#endif

#ifdef WITHOUT_LATEST_VALUE
#define ADOPTS(a, b) (acceptors[a].value == COMMITTED)
#else
#define ADOPTS(a, b) (acceptors[a].value != NONE && acceptors[a].accepted >= ballots[b].latest)
#endif

#ifdef WITHOUT_VOTE_RETENTION
#define MAY_FORGET(a) (acceptors[a].promised == 0)
#elif defined(WITHOUT_PROMISE_RETENTION)
#define MAY_FORGET(a) (!hasDecision)
#else
#define MAY_FORGET(a) (acceptors[a].promised == 0 && !hasDecision)
#endif

/* Acceptor a promises or accepts ballot b. Each step has a variant whose answer is lost or late. */
#define MAY_ACCEPT(a, b) (IS_QUORUM(ballots[b].promises) && MAY_VOTE(a, b))
#define ACCEPT(a, b) \
    acceptors[a].promised = b; acceptors[a].accepted = b; acceptors[a].value = ballots[b].value
#define VOTE_STEPS(a, b) \
  STEP(ballots[b].isStarted && unavailable != a && acceptors[a].promised < b, \
       acceptors[a].promised = b) \
  STEP(ballots[b].isStarted && MAY_VOTE(a, b) && LACKS(ballots[b].promises, a), \
       acceptors[a].promised = b; \
       ADD(ballots[b].promises, a); \
       ballots[b].value = (ADOPTS(a, b) -> acceptors[a].value : ballots[b].value); \
       ballots[b].latest = (ADOPTS(a, b) -> acceptors[a].accepted : ballots[b].latest)) \
  STEP(MAY_ACCEPT(a, b) && (acceptors[a].value == NONE || acceptors[a].accepted < b) \
           && unavailable == NO_OUTAGE_YET, \
       ACCEPT(a, b)) \
  STEP(MAY_ACCEPT(a, b) && LACKS(ballots[b].accepts, a), \
       ACCEPT(a, b); \
       ADD(ballots[b].accepts, a); \
       isCommitted = isCommitted || HAS_CHOSEN(b, COMMITTED))

#define ACCEPTOR_STEPS(a) VOTE_STEPS(a, 0) VOTE_STEPS(a, 1) VOTE_STEPS(a, 2) \
  STEP(hasProposed && !hasProposal && acceptors[a].value != NONE && MAY_FORGET(a), \
       acceptors[a].promised = 0; acceptors[a].accepted = 0; acceptors[a].value = NONE)

/*
 * Either proposer takes ballot b, and the decider may be a deposed one. The last ballot is kept for
 * the time after the outage has begun, and so stands for the one that nobody preempts.
 */
#define MAY_START(b) (!ballots[b].isStarted && (b < LAST_BALLOT || unavailable != NO_OUTAGE_YET))
#define PROPOSER_STEPS(b) \
  DECIDER_STEP(MAY_START(b) && hasProposed, \
       ballots[b].isStarted = 1; ballots[b].value = COMMITTED) \
  STEP(MAY_START(b) && MAY_RECOVER && resolveRequest && unavailable != 1 \
           && (b < LAST_BALLOT || unavailable == 0), \
       ballots[b].isStarted = 1; ballots[b].isRecovery = 1; ballots[b].value = ABORTED)

#ifdef WITHOUT_RECOVERY
#define MAY_RECOVER false
#else
#define MAY_RECOVER usesRegister
#endif

#define LEARNS_FROM(b, recovery, result) (ballots[b].isRecovery == recovery && HAS_CHOSEN(b, result))
#define LEARNS(recovery, result) (LEARNS_FROM(0, recovery, result) \
    || LEARNS_FROM(1, recovery, result) || LEARNS_FROM(2, recovery, result))

active proctype protocol() {
  if
  :: unavailable = NO_OUTAGE
  :: usesRegister = 1; hasFailedOver = 1 /* The participant's failover is the same in both cases. */
  fi;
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
  STEP(participant == PREPARED && (decisionMessage || resolvedCommit || LEARNS(1, COMMITTED)),
       participant = COMMITTED; holdsLocks = 0)
  STEP(participant == PREPARED && (resolvedAbort || LEARNS(1, ABORTED)),
       participant = ABORTED; holdsLocks = 0)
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
  DECIDER_STEP(commitRequest, commitRequest = 0; isCommitPending = 1)
  STEP(isCommitPending, isCommitPending = 0)
  DECIDER_STEP(isCommitPending && !IS_REFUSED && !usesRegister,
       isCommitPending = 0; outcome = COMMITTED; isCommitted = 1; hasDecision = 1; commitAnswer = 1)
  DECIDER_STEP(hasDecision && !decisionMessage, decisionMessage = 1)
  DECIDER_STEP(hasDecision && acknowledgement, hasDecision = 0)
  DECIDER_STEP(HAS_RESULT && !isBelowWatermark,
       isBelowWatermark = 1;
#ifdef WITHOUT_DECISION_RETENTION
       hasDecision = 0;
#endif
       outcome = NONE)
  DECIDER_STEP(resolveRequest && KNOWN_COMMIT && !resolvedCommit, resolvedCommit = 1)
  DECIDER_STEP(resolveRequest && KNOWN_ABORT && !resolvedAbort, resolvedAbort = 1)
#ifdef WITHOUT_LOGGED_ABORT
  DECIDER_STEP(resolveRequest && !KNOWN_COMMIT && MAY_ABORT && !resolvedAbort, resolvedAbort = 1)
#endif
  DECIDER_STEP(resolveRequest && !KNOWN_COMMIT && !KNOWN_ABORT && MAY_ABORT, outcome = ABORTED)

  /* The decider's proposal starts ballot 0, which needs no promises. */
  DECIDER_STEP(isCommitPending && !IS_REFUSED && usesRegister,
       isCommitPending = 0; hasProposed = 1; hasProposal = 1;
       ballots[0].promises = 7; ballots[0].value = COMMITTED)
  DECIDER_STEP(hasProposal && LEARNS(0, COMMITTED) && !commitAnswer,
       commitAnswer = 1; resolvedCommit = 1; decisionMessage = 1)
  DECIDER_STEP(hasProposal && commitAnswer, hasProposal = 0; outcome = COMMITTED; hasDecision = 1)
  DECIDER_STEP(hasProposal && LEARNS(0, ABORTED), hasProposal = 0; outcome = ABORTED)
#ifdef WITHOUT_APPLIED_ABORT
  DECIDER_STEP(LEARNS(0, ABORTED) && !resolvedAbort, resolvedAbort = 1)
#endif

  /* The register. */
  PROPOSER_STEPS(1) PROPOSER_STEPS(2)
  ACCEPTOR_STEPS(0) ACCEPTOR_STEPS(1) ACCEPTOR_STEPS(2)
  :: atomic { unavailable == NO_OUTAGE_YET; select(unavailable : 0 .. 3) }

  :: else -> break
  od;
  assert(!holdsLocks && participant != PREPARED);
  assert(unavailable == 0 || !(hasDecision || hasProposal))
}
