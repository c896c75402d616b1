/*
 * The configuration register (docs/replication.md): CASPaxos on five acceptors, of which acceptor
 * 0 restarts with an empty disk and recovers, while two replicas propose different configurations
 * for one epoch. The others may restart too, with their disks. At most one value may be chosen.
 * Either acceptor 0 does not notice its loss, or it does and a second one has a damaged file.
 *
 * Each proposer runs one round, with ballots in any order. A vote is cast in one step, and the
 * proposer may count it arbitrarily late.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define ACCEPTORS 5
#define MAJORITY 3
#ifdef WITHOUT_FOURTH_DISK
#define REFORM_QUORUM 3
#else
#define REFORM_QUORUM 4
#endif
#define RECOVERER 2
#define PREPARE 0
#define ACCEPT 1
#define DONE 2

typedef Acceptor {
  byte promised, accepted, value;
  /* Whether the accepted value records the recovery of acceptor 0. */
  bit showsRecovery;
  bit isRecovered, isDamaged;
  /* Bit p is set if the current phase of proposer p has this acceptor's vote. */
  byte votes
}

typedef Round {
  byte ballot, phase, voteCount, recoveredCount, damagedCount, accepted, value;
  bit showsRecovery;
  /* Whether recoveredCount includes a vote that acceptor 0 cast before it lost its disk. */
  bit hasEarlierVote
}

Acceptor acceptor[ACCEPTORS];
Round attempt[3];
bit hasLostDisk, hasRestartedAll, hasTwoFaults;
byte chosenValue, p, a, spare;

#define ROUND attempt[p]
#define VOTER acceptor[a]
#ifdef WITHOUT_RECOVERY_BALLOTS
#define TRUSTED_COUNT ROUND.recoveredCount
#else
#define TRUSTED_COUNT (ROUND.recoveredCount - (ROUND.hasEarlierVote && ROUND.showsRecovery))
#endif
#ifdef WITHOUT_DAMAGE_DISCOUNT
#define DISK_COUNT ROUND.voteCount
#elif defined(WITHOUT_EARLIER_VOTE_DISCOUNT)
#define DISK_COUNT (ROUND.voteCount - (ROUND.damagedCount > 1))
#else
#define DISK_COUNT (ROUND.voteCount \
  - (ROUND.damagedCount + (ROUND.hasEarlierVote && ROUND.showsRecovery) > 1))
#endif
#define HAS_QUORUM (TRUSTED_COUNT >= MAJORITY || DISK_COUNT >= REFORM_QUORUM \
  || ROUND.voteCount == ACCEPTORS)
#define CAN_VOTE (!(VOTER.votes & (1 << p)) && (p != RECOVERER || hasLostDisk))

inline countVote() {
  VOTER.votes = VOTER.votes | (1 << p);
  ROUND.voteCount++;
  ROUND.damagedCount = ROUND.damagedCount + VOTER.isDamaged;
  ROUND.recoveredCount = ROUND.recoveredCount + VOTER.isRecovered;
  ROUND.hasEarlierVote = ROUND.hasEarlierVote || (a == 0 && !hasLostDisk && VOTER.isRecovered)
}

inline startPhase(next) {
  for (a : 0 .. ACCEPTORS - 1) { VOTER.votes = VOTER.votes & ~(1 << p) }
  ROUND.phase = next; ROUND.voteCount = 0; ROUND.recoveredCount = 0; ROUND.damagedCount = 0;
  ROUND.hasEarlierVote = 0; ROUND.accepted = 0
}

inline finishPhase() {
  if
  :: HAS_QUORUM && ROUND.phase == PREPARE ->
     ROUND.value = (ROUND.value == 0 && p != RECOVERER -> p + 1 : ROUND.value);
     ROUND.showsRecovery = ROUND.showsRecovery || p == RECOVERER;
     startPhase(ACCEPT)
  :: HAS_QUORUM && ROUND.phase == ACCEPT ->
     assert(chosenValue == 0 || ROUND.value == 0 || ROUND.value == chosenValue);
     chosenValue = (ROUND.value == 0 -> chosenValue : ROUND.value);
     acceptor[0].isRecovered = acceptor[0].isRecovered || p == RECOVERER;
     acceptor[0].isDamaged = acceptor[0].isDamaged && p != RECOVERER;
#ifndef WITHOUT_RECOVERY_PROMISE
     acceptor[0].promised =
       (p == RECOVERER && ROUND.ballot > acceptor[0].promised -> ROUND.ballot : acceptor[0].promised);
#endif
     ROUND.value = 0; ROUND.showsRecovery = 0;
     startPhase(DONE)
  :: else
  fi
}

#define KEY(x) ((((acceptor[x].promised * 8 + acceptor[x].accepted) * 4 + acceptor[x].value) * 2 \
  + acceptor[x].showsRecovery) * 16 + acceptor[x].votes * 2 + acceptor[x].isDamaged)
#define SWAP(field) spare = VOTER.field; VOTER.field = acceptor[a + 1].field; \
  acceptor[a + 1].field = spare

/* Acceptors 1 to 4 are interchangeable, so sorting them merges equivalent states. */
inline sortAcceptors() {
  for (p : 1 .. ACCEPTORS - 2) {
    for (a : 1 .. ACCEPTORS - 2) {
      if
      :: KEY(a) > KEY(a + 1) ->
         SWAP(promised); SWAP(accepted); SWAP(value); SWAP(showsRecovery); SWAP(votes);
         SWAP(isDamaged)
      :: else
      fi
    }
  }
  p = 0; a = 0; spare = 0
}

active proctype Register() {
  atomic {
    for (a : 0 .. ACCEPTORS - 1) { VOTER.isRecovered = 1 }
    a = 0;
    attempt[0].ballot = 2; attempt[1].ballot = 4;
    if :: hasTwoFaults = 0 :: hasTwoFaults = 1 fi;
    if
    :: attempt[RECOVERER].ballot = 1
    :: attempt[RECOVERER].ballot = 3
    :: attempt[RECOVERER].ballot = 5
    fi
  }
end:
  do
  :: d_step {
    !hasLostDisk ->
    hasLostDisk = 1;
    VOTER.promised = 0; VOTER.accepted = 0; VOTER.value = 0; VOTER.isDamaged = hasTwoFaults;
#ifndef WITHOUT_RECOVERY
    VOTER.isRecovered = 0
#endif
  }
  :: atomic {
    !hasRestartedAll ->
    select (a : 1 .. ACCEPTORS - 1);
    d_step {
      hasRestartedAll = 1;
      if
      :: hasTwoFaults ->
         VOTER.promised = 0; VOTER.accepted = 0; VOTER.value = 0; VOTER.showsRecovery = 0;
         VOTER.isDamaged = 1
      :: else
      fi;
      for (a : 1 .. ACCEPTORS - 1) { VOTER.isRecovered = 0 }
      sortAcceptors()
    }
  }
#ifdef WITHOUT_RECOVERY_ROUND
  /* Recovers by reading three of the other four, in one step. */
  :: d_step {
    hasLostDisk && !acceptor[0].isRecovered ->
    for (a : 2 .. ACCEPTORS - 1) {
      acceptor[0].promised =
        (VOTER.promised > acceptor[0].promised -> VOTER.promised : acceptor[0].promised);
      if
      :: VOTER.accepted > acceptor[0].accepted ->
         acceptor[0].accepted = VOTER.accepted; acceptor[0].value = VOTER.value
      :: else
      fi
    }
    acceptor[0].isRecovered = 1; a = 0
  }
#endif
  :: atomic {
    if :: p = 0 :: p = 1 :: p = RECOVERER fi;
    if :: a = 0 :: a = 1 :: a = 2 :: a = 3 :: a = 4 fi;
    if
    :: d_step {
      ROUND.phase == PREPARE && CAN_VOTE && ROUND.ballot > VOTER.promised ->
      VOTER.promised = ROUND.ballot;
      if
      :: VOTER.accepted > ROUND.accepted ->
         ROUND.accepted = VOTER.accepted; ROUND.value = VOTER.value;
         ROUND.showsRecovery = VOTER.showsRecovery
      :: else
      fi;
      countVote(); finishPhase(); sortAcceptors()
    }
    :: d_step {
      ROUND.phase == ACCEPT && CAN_VOTE && ROUND.ballot >= VOTER.promised ->
      VOTER.promised = ROUND.ballot; VOTER.accepted = ROUND.ballot;
      VOTER.value = ROUND.value; VOTER.showsRecovery = ROUND.showsRecovery;
      countVote(); finishPhase(); sortAcceptors()
    }
    :: true
    fi;
    p = 0; a = 0
  }
  od
}
