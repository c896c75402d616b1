# Snapshots

## Problem

A query must see everything acknowledged before it, whatever the clocks say, and must not stall or abort sales.

## What changed from the first sketch

The sketch had two rounds to every fragment: wait for prepared transactions and report a clock, then log a barrier that
also pins versions. These changes were reasoned and model-checked (`models/snapshot.pml`), not timed against it.

- **Push instead of waiting.** A prepared transaction can wait 10 s for a lock at its decider, and every snapshot in the
  cluster would wait with it. The wait is not needed for freshness: if the transaction was acknowledged, its decider's
  report covers it. For consistency the reader only needs to know which side of T it falls on, and raising the decider's
  clock to T settles that. Only a transaction whose decider was skipped stays in doubt, and the snapshot lists those.
- **Lazy barriers.** A `SELECT` of one key inside a transaction would log a record on every fragment. Now the first read
  of a fragment asks for its barrier, and under sales the fragment's clock has usually passed T already. This was partly undone:
  [T is now logged everywhere](#real-time-order-of-unrelated-commits), and only the pushes are lazy.
  A scan now always sends its barrier, which records its tables for [backdated commits](backdated-commits.md).
- **Pins are leases, not log records.** A lost pin gives 72000, never a wrong answer, so it needs no durability. With 10 s
  of versions kept unasked, a short query sends none.

## The bug that lazy barriers caused

A bulk insert checks its keys twice: against the snapshot when the statement ends, and against commits after the snapshot
at validation. A transaction that read nothing had no barrier, so a commit at or below T could be applied between the two
checks, and both missed it. The table then had two rows with one key. The first 2,100 simulator seeds passed; 3 of the
first 13,000 of a later run failed. The statement's end now waits for the barrier. The Spin models do not cover bulk
writes, so they could not have found it.

## Real-time order of unrelated commits

Timestamps order conflicting transactions whatever the clocks say. Two unrelated ones are ordered by their nodes' proposals. That was
first accepted as a short window after a clock jump, which was wrong: with lazy barriers, a fragment that the query had not read yet
did not know T at all. After one wall clock jumped by 60 s, a snapshot showed a commit and missed one acknowledged half a second earlier.

### What cannot be had

Three requirements conflict: commits touch only their own fragments and never wait for a snapshot, snapshots finish under load, and no
clock matters. Take two fragments that commit continuously. Between two messages of a snapshot, each commits several times. Every
interleaving of those commits leaves the same two logs and the same answers, and for any cut, some interleaving puts an excluded commit
wholly before an included one. More rounds only repeat the situation. So for commits *inside* the rounds, one requirement must be weakened.

| Option | Result |
| --- | --- |
| A timestamp for each fragment, cut at its report | No clock, but wrong even with perfect clocks: a commit after an early report precedes one before a late report. |
| Repeat the reports until two rounds agree | Exact, and never finishes during sales. |
| Hold acknowledgements from the report until T is known | Exact. Every sale then waits for the slowest node, 100 ms at 256 nodes, and with interactive clients a round is always running. A limit on the hold turns that into snapshots that never finish. |
| A commit asks the snapshot's gateway which side it is on | Exact, but a purchase then depends on a node that it does not write, and that node receives the whole cluster's commits. |
| Close T only in the primaries' memory | Saves the log record. A restarted primary with a slower clock commits below T again. |
| **Close T in every log, drop the wall clock, and compare clocks in both rounds** | Chosen. |

The first five were reasoned, not built. In the chosen design the logs alone decide every commit outside the rounds. Inside them the
order rests on monotonic clocks, which can be apart only after a node starts. A clock that is corrected records its new value, and T
moves above it, so all that the clock stamped while it was behind is in the snapshot. One correction is not enough, because the message that
made it may have been delayed: `models/commit-point.pml` fails with `WITHOUT_REPEATED_CLOSE`. It also fails with
`WITHOUT_TIMELY_MESSAGE`, which is the remaining assumption.

The first version repeated the close after any correction, and at 256 simulated nodes one snapshot ran all eight: 2,383 messages. Each
request took a unique timestamp, so a burst ran ahead of the time and corrected every receiver. Idle machines drift apart too, and among hundreds
some clock would improve in every round. Now a round only reads the clock, and ignores a node that has proposed no timestamp since the snapshot began.

The close doubles a snapshot's messages under load. It sends one value and combines the answers by a maximum, so it suits a tree.
[opacity.md](opacity.md#cost) has the measured cost.

## What the planted bugs showed about the simulator

With one fixed mix of transactions, 640 seeds missed "two loads are not compared", and three bugs about deposed primaries
were "caught" only by a harness error: a node that an injected sync failure had stopped late was never restarted. Each
seed now draws its own mix and front-loads its traffic, and a liveness failure does not count as a catch. One bug, a
deposed primary that reports its timestamp, still survived 2,048 seeds, because any later commit on another fragment hides
it. A scripted test and the Spin model cover it.

In the last full run the simulator caught 24 of 25 planted bugs, the slowest at seed 2,994. It missed "a decision is
forgotten at the watermark" in 4,096 seeds, although an earlier version of the workload had caught it at seed 194: the
participant must ask before the decider's own delivery arrives. That bug left the list too, and `OutcomeTableTest` and
`models/commit.pml` cover it.
