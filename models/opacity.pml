/*
 * Reads under locks that can be lost (docs/transactions.md). A reader locks one row on each of two
 * fragments, in either order, and may take a snapshot for the second instead. It can lose either
 * lock at any moment, which stands for a wound, a preemption or a timeout. A failover also takes the
 * lock, and leaves a deposed primary that still has it in its table.
 *
 * One writer changes both rows in two phases, and one for each fragment changes only that row.
 * Clocks propose arbitrary timestamps. Unless the reader gets 40001, its two reads must show the
 * two-phase commit on both fragments or on neither.
 *
 * A second kind of reader has had its first fragment's epoch confirmed by an earlier statement, so
 * its read there, which comes last, may be answered by a frozen copy.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define PREPARER 0
#define DECIDER 1

typedef Fragment {
  byte clock, versionAt, horizon;
  bit hasTwoPhase, hasOnePhase, isPrepared, isLocked, isLockedOnDeposed
}

Fragment fragments[2];
byte preparedAt, decidedAt;

/* The reader's answers. */
byte fromAt[2], untilAt[2];
bit hasRead[2], seesTwoPhase[2];

#define IS_WRITABLE(id) (!fragments[id].isLocked && !fragments[id].isPrepared)

inline assignTimestamp(id, minimum) {
  if
  :: fragments[id].clock = MAX(fragments[id].clock + 1, minimum)
  :: fragments[id].clock = MAX(fragments[id].clock + 4, minimum)
  fi
}

active proctype twoPhaseWriter() {
endPrepare:
  atomic {
    IS_WRITABLE(PREPARER);
    assignTimestamp(PREPARER, 0);
    preparedAt = fragments[PREPARER].clock;
    fragments[PREPARER].isPrepared = 1
  }
endDecide:
  atomic {
    IS_WRITABLE(DECIDER);
    assignTimestamp(DECIDER, preparedAt + 1);
    decidedAt = fragments[DECIDER].clock;
    fragments[DECIDER].versionAt = decidedAt;
    fragments[DECIDER].hasTwoPhase = 1
  }
  atomic {
    fragments[PREPARER].clock = MAX(fragments[PREPARER].clock, decidedAt);
    fragments[PREPARER].versionAt = decidedAt;
    fragments[PREPARER].hasTwoPhase = 1;
    fragments[PREPARER].isPrepared = 0
  }
}

proctype fragment(bit id) {
end:
  do
  :: atomic {
       !fragments[id].hasOnePhase && IS_WRITABLE(id);
       assignTimestamp(id, 0);
       fragments[id].versionAt = fragments[id].clock;
       fragments[id].hasOnePhase = 1
     }
  :: atomic {
       /* The last write was a deletion, whose tombstone is reclaimed. */
       fragments[id].versionAt > 0;
       fragments[id].horizon = fragments[id].versionAt;
       fragments[id].versionAt = 0
     }
  :: atomic { fragments[id].isLocked; fragments[id].isLocked = 0 }
  :: atomic { fragments[id].isLocked; fragments[id].isLocked = 0; fragments[id].isLockedOnDeposed = 1 }
  od
}

inline readUnderLock(id) {
  atomic {
    !fragments[id].isPrepared;
    fragments[id].isLocked = 1;
    hasRead[id] = 1;
    seesTwoPhase[id] = fragments[id].hasTwoPhase;
#ifdef WITHOUT_HORIZON
    fromAt[id] = fragments[id].versionAt;
#else
    fromAt[id] = MAX(fragments[id].versionAt, fragments[id].horizon);
#endif
    untilAt[id] = fragments[id].clock
  }
}

inline confirmLockBelow(id, timestamp) {
  if
  :: !hasRead[id] || untilAt[id] >= timestamp || fragments[id].isLocked
#ifdef WITHOUT_CONFIRMED_EPOCH
  :: fragments[id].isLockedOnDeposed
#endif
  :: else -> goto aborted
  fi
}

proctype reader(bit first) {
  bit second = 1 - first;
  byte newest;

  readUnderLock(first);
  if
  :: readUnderLock(second);
#ifndef WITHOUT_VERSION_CHECK
     newest = MAX(fromAt[0], fromAt[1])
#endif
  :: /* The second statement fails, and its error carries no version. */
     readUnderLock(second);
#ifndef WITHOUT_ERROR_CHECK
     newest = 255
#endif
  :: /* snapshot.pml shows that a snapshot has exactly the commits at or below its timestamp. */
     newest = fragments[0].clock;
     newest = MAX(newest, fragments[1].clock);
     fragments[0].clock = MAX(fragments[0].clock, newest);
     fragments[1].clock = MAX(fragments[1].clock, newest);
     seesTwoPhase[second] = (decidedAt > 0 && decidedAt <= newest);
#ifdef WITHOUT_SNAPSHOT_CHECK
     newest = 0
#endif
  fi;
  confirmLockBelow(first, newest);
  confirmLockBelow(second, newest);
  assert(seesTwoPhase[0] == seesTwoPhase[1]);
aborted:
  skip
}

bit hasFrozenCopy, frozenCopyKnowsTwoPhase;

/* A read there shows the commit, or waits for it. */
proctype freezeCopy(bit id) {
  atomic {
    hasFrozenCopy = 1;
    frozenCopyKnowsTwoPhase = (fragments[id].hasTwoPhase || fragments[id].isPrepared)
  }
}

proctype unconfirmedReader(bit frozen) {
  bit other = 1 - frozen;

  untilAt[frozen] = fragments[frozen].clock;
  run freezeCopy(frozen);
  readUnderLock(other);
#ifndef WITHOUT_CONFIRMED_COPY
  if
  :: untilAt[frozen] < fromAt[other] && hasFrozenCopy -> goto aborted
  :: else
  fi;
#endif
  hasFrozenCopy;
  assert(!seesTwoPhase[other] || frozenCopyKnowsTwoPhase);
aborted:
  skip
}

init {
  atomic {
    run fragment(0);
    run fragment(1);
    if
    :: run reader(0)
    :: run reader(1)
    :: run unconfirmedReader(0)
    :: run unconfirmedReader(1)
    fi
  }
}
