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
  of a fragment asks for its barrier, and under sales the fragment's clock has usually passed T already.
- **Pins are leases, not log records.** A lost pin gives 72000, never a wrong answer, so it needs no durability. With 10 s
  of versions kept unasked, a short query sends none.

## The bug that lazy barriers caused

A bulk insert checks its keys twice: against the snapshot when the statement ends, and against commits after the snapshot
at validation. A transaction that read nothing had no barrier, so a commit at or below T could be applied between the two
checks, and both missed it. The table then had two rows with one key. The first 2,100 simulator seeds passed; 3 of the
first 13,000 of a later run failed. The statement's end now waits for the barrier. The Spin models do not cover bulk
writes, so they could not have found it.

## Real-time order of unrelated commits

Timestamps order conflicting transactions whatever the clocks say. Two unrelated ones are ordered by their proposals, so
with skew a snapshot could hold the later without the earlier. Preventing that entirely means holding back
acknowledgements while a snapshot is taken, which stalls sales. A textbook hybrid clock does not help much: after hearing
of a faster clock it only counts up, and falls behind again. Ours adopts the offset and keeps running, which leaves only
the interval between a forward jump and the next exchange of timestamps.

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
