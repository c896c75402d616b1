/*
 * The real-time order of two unrelated commits that run while a snapshot is being taken
 * (docs/transactions.md). A client commits on fragment 0, and after the acknowledgement on fragment
 * 1. The snapshot must not have the second commit without the first.
 *
 * The clocks of the two nodes and the gateway start with arbitrary offsets and run at one rate. The
 * request for a report may be delayed without limit, and so may each step. The model assumes that a
 * clock reading of the close phase arrives before time advances; WITHOUT_TIMELY_MESSAGE shows that
 * the order needs this. snapshot.pml covers commits that begin later, and assumes nothing.
 *
 * Each -DWITHOUT_... removes one safeguard; models/check shows that each is needed.
 */
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define GATEWAY 2
#define COMMIT_DURATION 3

byte now, offsets[3], stepAt[3];
byte fragmentClocks[2], committedAt[2];
bit hasProposed[2]; /* Since the reader began. */

#define NODE_CLOCK(id) (now + offsets[id])

inline observeTimestamp(id, timestamp) {
  if
  :: timestamp > NODE_CLOCK(id) -> offsets[id] = timestamp - now; stepAt[id] = NODE_CLOCK(id)
  :: else
  fi
}

inline commitOn(id) {
  atomic {
    now++;
    hasProposed[id] = 1;
    committedAt[id] = MAX(fragmentClocks[id] + 1, NODE_CLOCK(id));
    fragmentClocks[id] = committedAt[id]
  }
  now = now + COMMIT_DURATION
}

proctype client() {
  commitOn(0); /* An earlier commit, which determines the reported clock. */
  commitOn(0);
  commitOn(1)
}

inline compareClock(id) {
  observeTimestamp(id, sentAt);
  observeTimestamp(GATEWAY, NODE_CLOCK(id));
#ifndef WITHOUT_STEP_CHECK
  snapshot = MAX(snapshot, MAX(hasProposed[id] * stepAt[id], stepAt[GATEWAY]))
#endif
}

inline collectReport(id) {
  atomic { snapshot = MAX(snapshot, fragmentClocks[id]); compareClock(id) }
}

inline closeTimestamp(id) {
  atomic {
#ifndef WITHOUT_TIMELY_MESSAGE
    sentAt = NODE_CLOCK(GATEWAY);
#endif
    fragmentClocks[id] = MAX(fragmentClocks[id], closedAt);
    compareClock(id)
  }
}

proctype reader(bit first) {
  bit second = 1 - first;
  byte snapshot, closedAt, sentAt;

  atomic { hasProposed[0] = 0; hasProposed[1] = 0; sentAt = NODE_CLOCK(GATEWAY) }
  collectReport(first);
  collectReport(second);
  do
  :: snapshot > closedAt ->
       atomic { closedAt = snapshot; sentAt = NODE_CLOCK(GATEWAY) }
       closeTimestamp(first);
       closeTimestamp(second);
#ifdef WITHOUT_REPEATED_CLOSE
       break
#endif
  :: else -> break
  od;

  committedAt[1] > 0;
  assert(committedAt[0] <= closedAt || committedAt[1] > closedAt)
}

inline chooseOffset(id) {
  if
  :: offsets[id] = 0
  :: offsets[id] = 20
  :: offsets[id] = 40
  fi
}

init {
  atomic {
    chooseOffset(0);
    chooseOffset(1);
    chooseOffset(GATEWAY);
    run client();
    if
    :: run reader(0)
    :: run reader(1)
    fi
  }
}
