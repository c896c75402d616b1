/*
 * Snapshots (docs/transactions.md) over two fragments. A two-phase transaction writes both: it
 * prepares on A, where it also reads a row, and B decides. A one-phase transaction on A writes that
 * row, before or after it, and another writes an unrelated row on A or B. Wall clocks propose
 * arbitrary timestamps.
 *
 * One reader takes a snapshot, possibly skipping B, and reads both fragments. An old copy of A,
 * frozen at any moment, stands for a deposed primary and for a lagging backup. Unless the reader is
 * refused, it must see exactly the commits at or below its timestamp, all that were acknowledged
 * before it began, none that began after it was taken, and no transaction without those that it
 * depends on.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define MAX(x, y) ((x) > (y) -> (x) : (y))

/* A timestamp of 0 means that the event has not been applied. */
typedef Fragment {
  byte index, clock, preparedAt, twoPhaseAt, onePhaseAt
}

Fragment a, oldA;
byte clockB, decidedAt, voteAt;
bit hasOldCopy, hasUnrelatedCommit, hasDecision, isOnePhaseLater;

byte snapshot;
bit mustSeeTwoPhase, mustSeeOnePhase, seesTwoPhaseOnA, seesOnePhase, seesTwoPhaseOnB;

#define IS_PREPARED(copy) (copy.preparedAt > 0 && copy.twoPhaseAt == 0)
#define IS_VISIBLE(timestamp) (timestamp > 0 && timestamp <= snapshot)

inline assignTimestamp(target, minimum) {
  if
  :: target = MAX(target + 1, minimum)
  :: target = MAX(target + 4, minimum)
  fi
}

inline commitPrepared() {
  a.twoPhaseAt = decidedAt;
#ifndef WITHOUT_ADVANCE_AT_COMMIT
  a.clock = MAX(a.clock, decidedAt);
#endif
  a.index++
}

active proctype writers() {
end:
  do
  :: atomic {
       a.preparedAt == 0;
       assignTimestamp(a.clock, 0);
       a.preparedAt = a.clock;
#ifndef WITHOUT_PREPARE_TIMESTAMP
       voteAt = a.clock;
#endif
       a.index++
     }
  :: atomic {
       a.preparedAt > 0 && decidedAt == 0;
       assignTimestamp(clockB, voteAt + 1);
       decidedAt = clockB;
       hasDecision = 1
     }
  :: atomic { decidedAt > 0 && IS_PREPARED(a); commitPrepared() }
  :: atomic { !hasUnrelatedCommit; hasUnrelatedCommit = 1; assignTimestamp(clockB, 0) }
  :: atomic { !hasUnrelatedCommit; hasUnrelatedCommit = 1; assignTimestamp(a.clock, 0); a.index++ }
  :: atomic { hasDecision && a.twoPhaseAt > 0; hasDecision = 0 }
  :: atomic {
       a.onePhaseAt == 0 && !IS_PREPARED(a);
       assignTimestamp(a.clock, 0);
       a.onePhaseAt = a.clock;
       isOnePhaseLater = (a.twoPhaseAt > 0);
       a.index++
     }
  :: d_step {
       !hasOldCopy;
       hasOldCopy = 1;
       oldA.index = a.index;
       oldA.clock = a.clock;
       oldA.preparedAt = a.preparedAt;
       oldA.twoPhaseAt = a.twoPhaseAt;
       oldA.onePhaseAt = a.onePhaseAt
     }
  od
}

inline readCopy(copy) {
  seesTwoPhaseOnA = IS_VISIBLE(copy.twoPhaseAt);
  seesOnePhase = IS_VISIBLE(copy.onePhaseAt)
}

active proctype reader() {
  bit maySeeTwoPhase, maySeeOnePhase;
  bit isSkipped, wasPrepared, isAskingOldCopy, mustPush, isCommitted;
  byte barrierIndex, reportB;

  atomic { mustSeeTwoPhase = (decidedAt > 0); mustSeeOnePhase = (a.onePhaseAt > 0) }

  /* The reports, in either order. */
  if
  :: reportB = clockB
  :: isSkipped = 1
  fi;
  if
  :: atomic { snapshot = a.clock; wasPrepared = IS_PREPARED(a) }
#ifdef WITHOUT_CONFIRMED_REPORT
  :: atomic { hasOldCopy; snapshot = oldA.clock; wasPrepared = IS_PREPARED(oldA) }
#endif
  fi;
  if
  :: atomic { isSkipped; isSkipped = 0; reportB = clockB }
  :: skip
  fi;
  snapshot = MAX(snapshot, reportB);
#ifndef WITHOUT_IN_DOUBT_LIST
  if
  :: isSkipped && wasPrepared -> goto refused
  :: else
  fi;
#endif

  /* The close. B may have become unavailable since its report, and is then skipped too. */
#ifndef WITHOUT_CLOSE
  atomic { a.clock = MAX(a.clock, snapshot); a.index++ }
  if
  :: atomic { !isSkipped; clockB = MAX(clockB, snapshot) }
  :: isSkipped = 1
  fi;
#endif
  atomic { maySeeTwoPhase = (a.preparedAt > 0); maySeeOnePhase = (a.onePhaseAt > 0) }

  /* The barrier on A. A deposed primary cannot log, but its clock may be high enough. */
  if
  :: atomic {
       a.clock = MAX(a.clock, snapshot);
       a.index++;
       mustPush = IS_PREPARED(a) && a.preparedAt <= snapshot
     }
  :: atomic {
       hasOldCopy && oldA.clock >= snapshot;
       isAskingOldCopy = 1;
       mustPush = IS_PREPARED(oldA) && oldA.preparedAt <= snapshot
     }
  fi;
#ifndef WITHOUT_PUSH
  if
  :: mustPush ->
       atomic {
#ifndef WITHOUT_PUSHED_CLOCK
         clockB = MAX(clockB, snapshot);
#endif
         isCommitted = hasDecision && decidedAt <= snapshot
       }
       if
#ifdef WITHOUT_CONFIRMED_PUSH
       :: isAskingOldCopy && isCommitted -> goto refused
#else
       :: isAskingOldCopy -> goto refused
#endif
       :: else
       fi;
       atomic {
         if
         :: isCommitted && IS_PREPARED(a) -> commitPrepared()
         :: else
         fi
       }
  :: else
  fi;
#endif
  barrierIndex = (isAskingOldCopy -> oldA.index : a.index);

  if
  :: atomic { readCopy(a) }
#ifdef WITHOUT_BACKUP_WAIT
  :: atomic { hasOldCopy; readCopy(oldA) }
#else
  :: atomic { hasOldCopy && oldA.index >= barrierIndex; readCopy(oldA) }
#endif
  fi;

  if
  :: atomic {
       !isSkipped;
       clockB = MAX(clockB, snapshot);
       seesTwoPhaseOnB = IS_VISIBLE(decidedAt);
       assert(seesTwoPhaseOnB == seesTwoPhaseOnA)
     }
  :: skip
  fi;

  /* Whatever commits later, reading again gives the same answer. */
  a.twoPhaseAt > 0 && a.onePhaseAt > 0;
  assert(seesTwoPhaseOnA == IS_VISIBLE(decidedAt) && seesOnePhase == IS_VISIBLE(a.onePhaseAt));
  assert((seesTwoPhaseOnA || !mustSeeTwoPhase) && (seesOnePhase || !mustSeeOnePhase));
  assert((maySeeTwoPhase || !seesTwoPhaseOnA) && (maySeeOnePhase || !seesOnePhase));
  assert((isOnePhaseLater -> seesTwoPhaseOnA || !seesOnePhase : seesOnePhase || !seesTwoPhaseOnA));
refused:
  skip
}
