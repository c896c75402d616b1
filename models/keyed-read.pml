/*
 * The two keyed reads that take neither a lock nor a barrier (docs/transactions.md). Fragment A has
 * a log whose records are appended first and applied later. A one-phase transaction writes one of
 * its rows, and a two-phase transaction, which fragment B decides, writes another. B also has an
 * unrelated commit. An old copy of A, frozen at any moment, stands for a deposed primary.
 *
 * A read at a snapshot may skip the barrier and the epoch confirmation. It must then see exactly
 * the commits at or below the snapshot. (snapshot.pml covers the read that does not skip them.)
 *
 * A read of the latest rows must see every commit that was acknowledged before it began. Unless the
 * clocks are skewed, it must also see every commit with a lower timestamp than one of those, or a
 * snapshot between the two timestamps would contradict it.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define RECORD_COUNT 4

/* The log. An index or a timestamp of 0 means that the record has not been appended. */
byte lastIndex, appliedIndex, oldAppliedIndex;
byte clockAfter[RECORD_COUNT + 1];
byte onePhaseIndex, prepareIndex, commitIndex, onePhaseAt;
bit hasUnrelatedCommitOnA, hasOldCopy;

byte clockB, decidedAt, unrelatedAt;
byte wallClock;
hidden byte proposal;
bit hasSkew;

#define IS_APPLIED(index, applied) (index > 0 && index <= applied)
#define IS_PREPARED(applied) (IS_APPLIED(prepareIndex, applied) && !IS_APPLIED(commitIndex, applied))

/* A skewed clock may propose nothing useful. Synchronized ones propose ascending timestamps. */
inline assignTimestamp(target, previous) {
  wallClock = wallClock + 2;
  if
  :: proposal = wallClock
  :: hasSkew -> proposal = 0
  fi;
  target = MAX(previous + 1, proposal)
}

inline appendRecord() {
  lastIndex++;
  assignTimestamp(clockAfter[lastIndex], clockAfter[lastIndex - 1])
}

proctype writers() {
end:
  do
  :: atomic {
       onePhaseIndex == 0;
       appendRecord();
       onePhaseIndex = lastIndex;
       onePhaseAt = clockAfter[lastIndex]
     }
  :: atomic { !hasUnrelatedCommitOnA; hasUnrelatedCommitOnA = 1; appendRecord() }
  :: atomic { prepareIndex == 0; appendRecord(); prepareIndex = lastIndex }
  :: atomic {
       IS_PREPARED(appliedIndex) && decidedAt == 0;
       clockB = MAX(clockB, clockAfter[prepareIndex]);
       assignTimestamp(decidedAt, clockB);
       clockB = decidedAt
     }
  :: atomic {
       decidedAt > 0 && commitIndex == 0;
       lastIndex++;
       commitIndex = lastIndex;
       clockAfter[lastIndex] = MAX(clockAfter[lastIndex - 1], decidedAt)
     }
  :: atomic { unrelatedAt == 0; assignTimestamp(unrelatedAt, clockB); clockB = unrelatedAt }
  :: atomic { appliedIndex < lastIndex; appliedIndex++ }
  :: atomic { !hasOldCopy; hasOldCopy = 1; oldAppliedIndex = appliedIndex }
  od
}

proctype snapshotReader() {
  byte snapshot, applied, clock;
  bit seesOnePhase, seesTwoPhase;

  /* The reports of the two fragments, in either order. */
  if
  :: snapshot = clockB; snapshot = MAX(snapshot, clockAfter[appliedIndex])
  :: snapshot = clockAfter[appliedIndex]; snapshot = MAX(snapshot, clockB)
  fi;

  atomic {
    if
    :: applied = appliedIndex
    :: hasOldCopy -> applied = oldAppliedIndex
    fi;
#ifdef WITHOUT_APPLIED_CLOCK
    clock = clockAfter[lastIndex];
#else
    clock = clockAfter[applied];
#endif
    if
#ifndef WITHOUT_CLOCK_CHECK
    :: clock < snapshot -> goto needsBarrier
#endif
#ifndef WITHOUT_PREPARED_CHECK
    :: IS_PREPARED(applied) -> goto needsBarrier
#endif
    :: else
    fi;
    seesOnePhase = IS_APPLIED(onePhaseIndex, applied) && onePhaseAt <= snapshot;
    seesTwoPhase = IS_APPLIED(commitIndex, applied) && decidedAt <= snapshot
  }

  onePhaseIndex > 0 && decidedAt > 0;
  assert(seesOnePhase == (onePhaseAt <= snapshot) && seesTwoPhase == (decidedAt <= snapshot));
needsBarrier:
  skip
}

#ifdef WITHOUT_PREPARED_WAIT
#define AWAITS_PREPARED false
#else
#define AWAITS_PREPARED IS_PREPARED(appliedIndex)
#endif

#ifdef WITHOUT_APPENDED_WAIT
#define AWAITS_APPENDED false
#else
#define AWAITS_APPENDED (appliedIndex < onePhaseIndex && onePhaseIndex <= arrivalIndex)
#endif

proctype latestReader() {
  byte acknowledgedAt, arrivalIndex, applied;
  bit mustSeeOnePhase, mustSeeTwoPhase;

  atomic {
    acknowledgedAt = clockB;
    mustSeeOnePhase = IS_APPLIED(onePhaseIndex, appliedIndex);
    mustSeeTwoPhase = (decidedAt > 0)
  }
  arrivalIndex = lastIndex;

  if
  :: atomic {
       !AWAITS_PREPARED && !AWAITS_APPENDED;
       applied = appliedIndex
     }
#ifdef WITHOUT_CONFIRMED_EPOCH
  :: atomic { hasOldCopy && !IS_PREPARED(oldAppliedIndex); applied = oldAppliedIndex }
#endif
  fi;

  onePhaseIndex > 0;
  mustSeeOnePhase = mustSeeOnePhase || (!hasSkew && onePhaseAt < acknowledgedAt);
  assert(IS_APPLIED(onePhaseIndex, applied) || !mustSeeOnePhase);
  assert(IS_APPLIED(commitIndex, applied) || !mustSeeTwoPhase)
}

init {
  atomic {
    if
    :: hasSkew = 1
    :: skip
    fi;
    run writers();
    if
    :: run snapshotReader()
    :: run latestReader()
    fi
  }
}
