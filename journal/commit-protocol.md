# The commit protocol

## Problem

Most purchases touch one fragment and about one in eight touches two. A commit must survive any single failure with a
true answer, leave no lock behind, and not depend on a clock.

## Choices

These were reasoned, not measured against each other.

- **The last participant decides.** Preparing everyone and then logging a decision takes two syncs in sequence and holds
  every lock for both. Preparing all but one, and letting the last log its writes with the decision, also takes two, but
  saves a record and lets the contended participant go last. A transaction with scans validates at the decider while the
  others prepare, so that two long validations do not run in sequence.
- **Timestamps are assigned at apply.** A primary that stamps a record before logging it must order the stamp against
  barriers and failovers. Taking `max(clock + 1, proposal)` in the state machine makes that order the log's.
- **Resolve, never resend.** After a lost answer the gateway asks for the outcome, which aborts an undecided attempt, and
  then starts a new attempt. It costs one more sync in a failover, and no request has to be idempotent.
- **A watermark forgets outcomes.** Keeping them for a minute would be 900,000 entries at 15,000 commits/s, copied into
  checkpoints, and would make 40003 depend on a clock. With the gateway's lowest open commit in each request, a fragment
  keeps about as many outcomes as are in flight. The commit sequence is separate from the transaction id, because one
  open transaction would otherwise hold the watermark for hours.

## The hot account

The first version held the decider's locks until its record was applied. The busiest account gets about 100 debits a
second, so its queue was stable only while a replication round took under 10 ms. Under a report it did not. Every
terminal ended up in that queue, with a prepared participant holding a shared lock on the draw's row, so closing the
draw waited too.

All runs: `bench draw-night --nodes 8 --tickets 20000000 --rate 15000 --terminals 2000`, 32 shared cores, one run each.

| Version | Seal | Sales |
| --- | --- | --- |
| Locks held until apply; ZGC | 10 s | 8,500/s, p50 3.6 s |
| Locks released at append, quieter supervisor; G1, 1 GiB heaps, load average 65 | 12.2 s | not recorded; 61% of the sampled event loop in this module, mostly scanning lock queues |
| Failed and discarded procedures release at once too; same settings | 0.34 s | 14,929/s, p50 44 ms, maximum 527 ms; 23% of the loop |

The collector changed between the first two rows, so early release has no figure of its own on a real cluster.

The wrong guess was that early release would be enough. A slow purchase is hedged. The duplicate fails on its purchase
key, but the gateway still runs the account's statement, to report the first error in statement order. That run held the
account's lock through an epoch confirmation and then until the gateway's abort arrived. So each hedge occupied the hot
row for two round trips, and caused more hedges.

Early release needs no overlay of pending rows. Locks stay in the table, marked as yielding, and the next holder reads
from the last writer's write set, so an uncontended commit pays one more hash lookup for each row. It did move the check
for an earlier abort from apply to append (`CommitFence`), since others now build on an appended record. Prepared
participants do not release early: a chain of them would keep a lock-free read of that row waiting forever.

The supervisor used to visit every participant every 10 ms and probe the gateway of each contended one. It now visits
only those with waiters, and probes only a gateway that has sent nothing.
