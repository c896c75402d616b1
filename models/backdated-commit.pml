/*
 * A commit that is serialized at its snapshot (docs/transactions.md). A settlement has scanned row A
 * on fragment 0 and writes row B on fragment 1, at the timestamp after its snapshot. A sale writes A
 * at any moment. A third transaction reads B, and then reads or writes A. It is a query, an ordinary
 * writer, or another backdated one. Each fragment may fail over once, which loses its timestamp cache
 * and leaves a deposed primary that still serves snapshots. Clocks propose arbitrary timestamps.
 *
 * snapshot.pml and commit.pml cover how a snapshot is closed and an outcome is decided.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define A 0
#define B 1

typedef Fragment {
  byte clock, versionAt, readAt, takeoverAt;
  /* The backdated writer of the row, and the timestamp of its write once that is applied. */
  byte writerSnapshot, backdatedAt;
  bit isFenced, isPrepared, isLocked;
  /* The deposed primary. */
  byte oldClock, oldBackdatedAt;
  bit hasOldPrimary, isOldFenced
}

Fragment fragments[2];
bit isDone[2];

#define IS_VISIBLE(version, snapshot) (version > 0 && version <= snapshot)

inline assignTimestamp(id, minimum) {
  if
  :: fragments[id].clock = MAX(fragments[id].clock + 1, minimum)
  :: fragments[id].clock = MAX(fragments[id].clock + 3, minimum)
  fi
}

inline takeSnapshot(target) {
  atomic {
    target = MAX(fragments[A].clock, fragments[B].clock);
    fragments[A].clock = target;
    fragments[B].clock = target
  }
}

#ifdef WITHOUT_FENCE_ON_DEPOSED
#define WAITS_ON_DEPOSED(id, at) false
#else
#define WAITS_ON_DEPOSED(id, at) (fragments[id].isOldFenced && at >= fragments[id].writerSnapshot)
#endif

/* Sets the result to whether the snapshot shows the backdated write of the row. */
inline readSnapshot(id, at, result) {
  if
  :: atomic {
#ifndef WITHOUT_FENCE
       !fragments[id].isFenced || at < fragments[id].writerSnapshot;
#endif
#ifndef WITHOUT_RECORDED_READ
       fragments[id].readAt = MAX(fragments[id].readAt, at);
#endif
       result = IS_VISIBLE(fragments[id].backdatedAt, at)
     }
  :: atomic {
       fragments[id].hasOldPrimary && fragments[id].oldClock >= at && !WAITS_ON_DEPOSED(id, at);
       result = IS_VISIBLE(fragments[id].oldBackdatedAt, at)
     }
  fi
}

#ifdef WITHOUT_EQUAL_TIMESTAMP
#define CONFLICTS(timestamp) (timestamp > snapshot)
#else
#define CONFLICTS(timestamp) (timestamp >= snapshot)
#endif

/* Scans the other row and writes its own. */
proctype backdatedWriter(bit own) {
  byte snapshot;
  bit seesOther, term;

  takeSnapshot(snapshot);
  readSnapshot(1 - own, snapshot, seesOther);
  atomic {
    term = fragments[own].hasOldPrimary;
    if
    :: CONFLICTS(fragments[own].readAt) || fragments[own].versionAt > snapshot -> goto finished
#ifndef WITHOUT_TAKEOVER_TIMESTAMP
    :: CONFLICTS(fragments[own].takeoverAt) -> goto finished
#endif
#ifndef WITHOUT_OPEN_READ_CHECK
    :: fragments[own].isLocked -> goto finished
#endif
    :: else
    fi;
    fragments[own].writerSnapshot = snapshot;
    fragments[own].isFenced = 1
  }
  atomic {
    if
    :: term == fragments[own].hasOldPrimary -> assignTimestamp(own, 0); fragments[own].isPrepared = 1
    :: else -> goto finished
    fi
  }
  atomic {
    if
    :: fragments[own].backdatedAt = snapshot + 1;
       fragments[own].versionAt = snapshot + 1;
       /* No write skew: the later of two backdated writers has seen the other. */
       assert(fragments[1 - own].backdatedAt == 0 || seesOther)
    :: skip
    fi;
    fragments[own].isPrepared = 0;
    fragments[own].isFenced = 0
  }
finished:
  isDone[own] = 1
}

proctype query() {
  byte snapshot;
  bit seesSettlement;

  takeSnapshot(snapshot);
  readSnapshot(B, snapshot, seesSettlement);
  isDone[B];
  assert(seesSettlement == IS_VISIBLE(fragments[B].backdatedAt, snapshot))
}

/* Reads B under a lock and writes A. */
proctype ordinaryWriter() {
  byte committedAt;
  bit seesSettlement;

  atomic {
    !fragments[B].isFenced;
    fragments[B].isLocked = 1;
    seesSettlement = (fragments[B].backdatedAt > 0);
    assignTimestamp(B, 0)
  }
  atomic {
    assignTimestamp(A, fragments[B].clock + 1);
    committedAt = fragments[A].clock
  }
  atomic {
    fragments[B].clock = MAX(fragments[B].clock, committedAt);
#ifndef WITHOUT_RECORDED_LOCK
    fragments[B].readAt = MAX(fragments[B].readAt, committedAt - 1);
#endif
    fragments[B].isLocked = 0
  }
  isDone[B];
  assert(seesSettlement == IS_VISIBLE(fragments[B].backdatedAt, committedAt))
}

proctype sale() {
  atomic {
    !fragments[A].isFenced;
    assignTimestamp(A, 0);
    fragments[A].versionAt = fragments[A].clock
  }
}

proctype failover(bit id) {
  atomic {
    fragments[id].hasOldPrimary = 1;
    fragments[id].oldClock = fragments[id].clock;
    fragments[id].oldBackdatedAt = fragments[id].backdatedAt;
    fragments[id].isOldFenced = fragments[id].isFenced;
    fragments[id].readAt = 0;
    fragments[id].takeoverAt = fragments[id].clock;
#ifdef WITHOUT_RESTORED_FENCE
    fragments[id].isFenced = 0
#else
    fragments[id].isFenced = fragments[id].isPrepared
#endif
  }
}

init {
  atomic {
    fragments[A].clock = 1;
    run backdatedWriter(B);
    run sale();
    run failover(A);
    run failover(B);
    if
    :: run query()
    :: run ordinaryWriter()
    :: run backdatedWriter(A)
    fi
  }
}
