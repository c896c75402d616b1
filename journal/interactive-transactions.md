# Transactions with a round trip for each statement

## Problem

`benchmarks/pgbench/interactive.sql` is BEGIN, a read, two updates and COMMIT, on random rows of a million. The first run of
`bin/compare-postgresql` gave 2,264 a second at 2,959 µs of CPU each, on 4 nodes and 8 cores.

## Cause

A keyed read of the snapshot was recorded twice: by the transaction layer as the keys that it touched, and by the keyed
executor as a scan with a predicate, the catalog row included. Keys are validated with a shared lock and one lookup. A scan
gives its transaction a footprint, which is compared with every other open transaction and then checked on a background
thread. So the cost of a commit grew with the number of clients, and the second record protected nothing.

## Changes

1. Keyed reads record only their keys.
2. A keyed read skips the barrier if the fragment's clock has passed the snapshot and no prepared transaction writes its
   keys. A barrier pushes every prepared transaction of the fragment, one request each.
3. The decider gets no separate `Validate` request unless a dataflow took part.

They landed together, so their separate gains were not measured. Together: 5,893 a second at 979 µs, one run each, on a machine
that other work kept at a load average of 50. PostgreSQL 18 with a synchronous standby gave 9,634 and 6,988 there. On a quiet
machine Lepanto reached 8,056 to 9,116 in three runs.

## What remains

The profile of the event loop is now flat: 20% client writes, 12% point reads from segments, 12% applying log records. Three
quarters of these transfers span two fragments, and then need five client round trips, six requests between nodes, two epoch
confirmations and three log records on two disks each. PostgreSQL needs the five round trips and one record. Four event loops
also use only four of the eight cores.

| Option, not built | Why not |
| --- | --- |
| Read under shared locks instead of from a snapshot | A transaction that only reads would stall writers. |
| Read the latest rows first, and take the snapshot at the second read | A read-only transaction could then fail with 40001. |
| Answer an UPDATE without confirming the epoch | A deposed primary could show the client a stale row. |
