/*
 * Failover of one fragment (docs/replication.md): fencing, verification, log recovery and reads,
 * on three nodes, with restarts, lost unsynced writes, and either one old disk or two logs that
 * are damaged or empty at once.
 *
 * Abstractions. The register is one atomic choice per epoch (register.pml). A log is the epochs of
 * its entries. A temporary backup holds a whole log, since a missing prefix can only prevent a
 * recovery. A losing proposal only fences, which removes behaviour, so it is omitted. An entry
 * commits at the earliest moment that it could. Any node may suspect any other at any time,
 * and learns configurations late.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define NODES 3
#define MAX_EPOCH 3
#define MAX_LENGTH 3
#define MAX_RESTARTS 2
#define MAX_VALUES 1

/* A member is cleared to NOBODY in liveX when it restarts, which stands for its incarnation. */
#define NOBODY NODES
#define UNKNOWN 255

typedef Configuration {
  byte primary, backup, livePrimary, liveBackup, start
}

typedef Node {
  byte log[MAX_LENGTH], length, durable, epoch, fenced, verified, marker;
  /* The position up to which the log was synced before it was damaged, or 0. */
  byte lost;
  bit isPrimary
}

Node node[NODES];
/* The element after lastEpoch is the proposal that will win, if its start is not 0. */
Configuration chosen[MAX_EPOCH + 1];
byte lastEpoch, restartCount, valueCount;
bit hasLostDisk;
byte committed[MAX_LENGTH], committedLength;
byte n, m, i;

#define SELF node[n]
#define PEER node[m]
#define NEXT chosen[lastEpoch + 1]
#define CURRENT chosen[SELF.epoch]
/* Positions compare as numbers. Every log starts after the marker of epoch 1. */
#define POSITION(x, index) (index == 0 -> 8 : 8 * node[x].log[index - 1] + index)
#define LAST(x) POSITION(x, node[x].length)
#define IS_PRIMARY_OF(x, e) (chosen[e].livePrimary == x)
#ifdef WITHOUT_INCARNATION
#define IS_BACKUP_OF(x, e) (chosen[e].backup == x)
#else
#define IS_BACKUP_OF(x, e) (chosen[e].liveBackup == x)
#endif
#define ACCEPTS(x, e) (node[x].epoch == e && node[x].fenced < e && LAST(x) / 8 <= e)
#define HAS_BACKUP (IS_BACKUP_OF(m, SELF.epoch) && ACCEPTS(m, SELF.epoch))
#ifdef WITHOUT_PRIMARY_FENCE
#define IS_ACTIVE SELF.isPrimary
#else
#define IS_ACTIVE (SELF.isPrimary && SELF.fenced < SELF.epoch)
#endif
#define COMMITTABLE (SELF.durable < PEER.durable -> SELF.durable : PEER.durable)
#define IS_ALIGNED (PEER.durable > 0 && PEER.log[PEER.durable - 1] == SELF.log[PEER.durable - 1])
#ifdef WITHOUT_READ_CONFIRMATION
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED HAS_BACKUP
#endif

inline truncateLog(x, newLength) {
  do
  :: node[x].length > newLength -> node[x].length--; node[x].log[node[x].length] = 0
  :: else -> break
  od;
  node[x].durable = (node[x].durable < node[x].length -> node[x].durable : node[x].length)
}

/* Drops the tail of the target that the source lacks, and leaves i at the common length. */
inline alignLog(source, target) {
  i = 0;
  do
  :: i < node[source].length && node[source].log[i] == node[target].log[i] -> i++
  :: else -> break
  od;
  truncateLog(target, i)
}

inline appendEntry(x, entryEpoch) {
  node[x].log[node[x].length] = entryEpoch;
  node[x].length++
}

inline stepDown(x) {
  node[x].isPrimary = 0; node[x].marker = 0
}

inline checkCommittedEntries() {
  for (i : 0 .. MAX_LENGTH - 1) {
    assert(i >= committedLength || committed[i] == SELF.log[i])
  }
  i = 0
}

inline restartNode(x) {
  truncateLog(x, node[x].durable);
  stepDown(x);
  for (i : 1 .. MAX_EPOCH) {
    if
    :: chosen[i].start > 0 && chosen[i].livePrimary == x -> chosen[i].livePrimary = NOBODY
    :: chosen[i].start > 0 && chosen[i].liveBackup == x -> chosen[i].liveBackup = NOBODY
    :: else
    fi
  }
  node[x].fenced = 0;
#ifdef WITHOUT_DURABLE_LOSS
  node[x].lost = 0;
#endif
#ifndef WITHOUT_LOG_COMPARISON
  node[x].verified = 0
#endif
}

/* Restarts x with its last entry damaged. */
inline damageLog(x) {
  restartNode(x);
#ifndef WITHOUT_SYNCED_POSITION
  node[x].lost = LAST(x);
#endif
  node[x].durable--;
  truncateLog(x, node[x].durable)
}

inline eraseLog(x) {
  node[x].durable = 0;
  restartNode(x);
#ifndef WITHOUT_UNKNOWN_POSITION
  node[x].lost = UNKNOWN
#endif
}

inline learnNextEpoch() {
  SELF.epoch++; SELF.fenced = 0;
  stepDown(n);
  if
  :: SELF.verified == SELF.epoch - 1 &&
     (IS_PRIMARY_OF(n, SELF.epoch) || IS_BACKUP_OF(n, SELF.epoch)) ->
     SELF.verified = SELF.epoch
  :: else -> SELF.verified = 0
  fi;
  if
  :: IS_PRIMARY_OF(n, SELF.epoch) && SELF.verified == SELF.epoch && SELF.length < MAX_LENGTH ->
     if
     :: SELF.epoch == lastEpoch -> checkCommittedEntries()
     :: else
     fi;
     appendEntry(n, SELF.epoch); SELF.marker = SELF.length; SELF.isPrimary = 1
  :: else
  fi
}

/* The reports of this node and of m, which must include the backup, prove completeness. */
#define REPORTED(x) (x == n || x == m)
#define BEST (LAST(m) > LAST(n) -> LAST(m) : LAST(n))
#ifdef WITHOUT_START_POSITION
#define REACHES_START true
#else
#define REACHES_START (BEST >= CURRENT.start)
#endif
#define BOUNDS_COMMITS (REPORTED(CURRENT.primary) && (SELF.lost <= BEST || PEER.lost <= BEST))
#define PROVES_COMPLETENESS (PEER.verified == SELF.epoch || (REPORTED(CURRENT.backup) \
  && (IS_BACKUP_OF(CURRENT.backup, SELF.epoch) || BOUNDS_COMMITS) && REACHES_START))

active proctype Fragment() {
  d_step {
    lastEpoch = 1;
    chosen[1].backup = 1; chosen[1].liveBackup = 1; chosen[1].start = 8;
    for (i : 0 .. NODES - 1) { node[i].epoch = 1 }
    node[0].verified = 1; node[1].verified = 1; node[0].isPrimary = 1; i = 0
  }
end:
  do
  :: atomic {
    if :: n = 0 :: n = 1 :: n = 2 fi;
    if :: m = (n + 1) % NODES :: m = (n + 2) % NODES fi;
    if
    :: d_step { SELF.durable < SELF.length -> SELF.durable = SELF.length }
    :: d_step { SELF.epoch < lastEpoch -> learnNextEpoch() }
    :: d_step {
      SELF.isPrimary && SELF.length < MAX_LENGTH && valueCount < MAX_VALUES ->
      valueCount++; appendEntry(n, SELF.epoch)
    }
    /* Ships one entry, which the primary may not have synced, to the backup or a learner. */
    :: d_step {
      SELF.isPrimary && ACCEPTS(m, SELF.epoch) && LAST(m) != LAST(n) ->
      alignLog(n, m);
      if
      :: i < SELF.length -> appendEntry(m, SELF.log[i])
      :: else
      fi;
      PEER.durable = PEER.length
    }
    /* A backup whose marker is durable is verified before it acknowledges anything. */
    :: d_step {
      SELF.isPrimary && HAS_BACKUP && IS_ALIGNED && PEER.durable >= SELF.marker ->
      PEER.verified = SELF.epoch; PEER.lost = 0
    }
    /* Commits, and asserts that no committed entry is ever replaced. */
    :: d_step {
      IS_ACTIVE && HAS_BACKUP && IS_ALIGNED && COMMITTABLE > committedLength &&
        COMMITTABLE >= SELF.marker ->
      PEER.verified = SELF.epoch; PEER.lost = 0;
      checkCommittedEntries();
      committedLength = COMMITTABLE;
      for (i : 0 .. committedLength - 1) { committed[i] = SELF.log[i] }
      i = 0
    }
    /* Reads, and asserts that nothing committed is missing. */
    :: d_step { IS_ACTIVE && IS_CONFIRMED -> checkCommittedEntries() }
    /* A verified replica proposes itself with backup m: a takeover, or a change of backup. */
    :: d_step {
      SELF.verified == lastEpoch && lastEpoch < MAX_EPOCH && NEXT.start == 0 ->
#ifdef WITHOUT_BACKUP_FENCE
      SELF.fenced = (SELF.isPrimary -> SELF.epoch : SELF.fenced);
#else
      SELF.fenced = SELF.epoch;
#endif
      NEXT.primary = n; NEXT.livePrimary = n; NEXT.backup = m; NEXT.liveBackup = m;
      NEXT.start = POSITION(n, SELF.durable)
    }
    /* The register chooses the proposal, even after its proposer has restarted. */
    :: d_step { lastEpoch < MAX_EPOCH && NEXT.start > 0 -> lastEpoch++ }
    /* An unverified replica probes m, which fences, and adopts the later log. */
    :: d_step {
      SELF.verified < SELF.epoch && PEER.epoch == SELF.epoch && PROVES_COMPLETENESS ->
      stepDown(m);
      PEER.fenced = SELF.epoch; SELF.fenced = SELF.epoch;
      if
      :: LAST(m) > LAST(n) ->
         alignLog(m, n);
         do
         :: SELF.length < PEER.length -> appendEntry(n, PEER.log[SELF.length])
         :: else -> break
         od
      :: else
      fi;
      SELF.durable = SELF.length; SELF.verified = SELF.epoch; SELF.lost = 0
    }
    :: d_step { restartCount < MAX_RESTARTS -> restartCount++; restartNode(n) }
    /* Restarts on an old disk: m is reused to choose between an empty log and one entry less. */
    :: d_step {
      restartCount < MAX_RESTARTS && !hasLostDisk && SELF.durable > 0 ->
      hasLostDisk = 1;
      SELF.durable = (m == (n + 1) % NODES -> 0 : SELF.durable - 1);
      restartCount++; restartNode(n)
    }
    /* Two nodes lose data together, which counts as one restart. */
    :: d_step {
      restartCount < MAX_RESTARTS && !hasLostDisk && SELF.durable > 0 && PEER.durable > 0 ->
      hasLostDisk = 1; restartCount++; damageLog(n); damageLog(m)
    }
    :: d_step {
      restartCount < MAX_RESTARTS && !hasLostDisk && SELF.durable > 0 ->
      hasLostDisk = 1; restartCount++; damageLog(n); eraseLog(m)
    }
    :: true
    fi;
    n = 0; m = 0; i = 0
  }
  od
}
