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

## Fewer hops

That left about 20 hops between event loops and two or three log writes in sequence. One cluster for each version, 256 clients, 4 s after 8 s
of warm-up, on cores of their own in a busy machine. PostgreSQL gave 10,164 there with 64 clients.

| Version | A second | CPU µs |
| --- | --- | --- |
| Each response written at once | 8,052 | 624 |
| Responses written at the end of the loop's turn | 10,009 | 485 |
| Also the three changes below, in a later run of 3 s | 11,845 | 410 |

1. **No epoch confirmation for a statement that shows only its snapshot.** This had been rejected, because a deposed primary could show a
   stale row. But once a transaction has a snapshot, locking a row that changed after it fails. On a copy that has applied the log up to the
   snapshot, a successful statement therefore returns what a snapshot read would, deposed or not. It saves each UPDATE two of four hops.
2. **A keyed read only advances the clock.** A fragment whose clock was below the snapshot ran a whole barrier, with a request for each
   of its prepared transactions.
3. **Tombstones in a hash table.** Their skip list was 6.6% of the loop's profile, and is now 1.2%.

Their separate gains in throughput are below the noise.

## What remains

The profile of the event loop is flat: 30% system calls, 10% point reads, 10% applying log records. Three
quarters of these transfers span two fragments, and then need five client round trips, six requests between nodes, a share of a snapshot round,
and three log records on two disks each. PostgreSQL needs the five round trips and one record. So the rate is 0.76 to 0.94 of PostgreSQL's in three alternating runs, and
each transaction takes longer: with 64 clients, 6,520 a second against its 10,164. Four event loops also use only four of the eight cores.
A socket thread gave 7,724 and 7,932 against 9,178 and 8,769 with 128 clients, and 10,188 and 10,645 once each node had two cores to itself.

| Option, not built | Why not |
| --- | --- |
| Always read under shared locks instead of from a snapshot | A transaction that only reads would stall writers. |
| Read the latest rows first, and take the snapshot at the second read | A read-only transaction could then fail with 40001. |
| Take the snapshot at BEGIN | A client expects to see what commits between its BEGIN and its first query. |
| Prepare and decide in parallel | It saves one log write of latency, but needs a new recovery protocol. |

## Reads without a snapshot

Three costs remained. The first read involved every node in two rounds. A hot row had changed before its reader could update it. And a small
replicated table that was read without its key needed a dataflow and a scan predicate.

The gateway cannot know at a `SELECT` whether the transaction will write, and the two rejected options above each harm one that does not.
Applications repeat their transactions, though, so it now [predicts that](../docs/transactions.md#reads-before-a-write). The locks of a wrong prediction yield to any writer.

Three nodes of 900 MB and pgbench shared four cores of a machine with a load average of 30 to 40. So did PostgreSQL 18, serializable, with a synchronous standby. Data was in memory.
The scripts are in `benchmarks/pgbench/interactive`; the transfer is `interactive.sql` on 300,000 accounts. Each cell has commits a second in three alternating runs of 2 or 3 s.
"After" also includes the unrelated changes since 569a207.

| Workload | Before | After | PostgreSQL |
| --- | --- | --- | --- |
| Transfer, 64 clients | 1,598; 2,312; 2,567 | 1,849; 2,842; 2,621 | 4,385; 4,444; 4,601 |
| The same after a longer warm-up | | 3,539; 3,691; 2,807 | 4,922; 4,132; 3,484 |
| Purchase, 32 clients | 557; 770; 858 | 1,616; 2,070; 2,919 | 3,517; 3,932; 4,700 |
| Hot row, 32 clients | 52; 96; 83 | 204; 235; 416 | 230; 256; 391 |
| Its failed attempts | 97% | 31 in each run, 4 to 7% | 96% |
| p99 in ms of 300 purchases a second beside `report.sql` | 117, one run | 36; 36; 30 | 24; 14; 13 |

The 31 failures match the sessions' first transactions, which read the snapshot. Without the report the p99 was 11 ms, and four earlier runs with it gave 32 to 51.

Each change's own gain, switched within one running cluster:

| Version | Transfer | Purchase |
| --- | --- | --- |
| Replicated tables are read by procedures | 3,097; 3,693; 3,295 | 1,831; 2,485; 2,087 |
| Also tentative locks | 3,239; 4,509; 3,335 | 2,223; 2,655; 2,748 |
| Also only one epoch confirmation for each fragment | 4,417; 4,613; 3,935 | 3,136; 2,694; 3,112 |

On three nodes, 64 clients share each snapshot round, so removing it gains little. Its cost grows with the cluster, which was not measured here.
The rate stays below PostgreSQL's, and the p99 beside a report above 20 ms.

Two wrong guesses:

- A session first counted as a writer only after a commit. On the hot row most never got one, and their updates kept aborting the queued readers: 88% still failed.
- An unconfirmed answer was at first compared with every version read before it. The simulator missed the removal of that check, because it was redundant:
  reading the newer version had already confirmed the fragment. `models/opacity.pml` now shows that.

## A saturated event loop

On eight quiet cores PostgreSQL commits about 12,700 transfers a second, so the required factor of 1.5 is 19,000. Four event loops must then spend at most 210 µs on each.

A transfer has five client round trips, and was counted at 7.8 sends, 6.3 receives and 0.5 syncs. At the [unit costs](commit-path.md#roofline) of 15 and 5 µs, the system calls
alone take about 150 µs, so the roofline of four loops is near 27,000 a second before any SQL runs. In the loop's profile the kernel has 34%, sessions 13%,
procedures 12% and applying records 6%, and no method of ours exceeds 2%. So the changes move work off the loop, instead of tuning it.

The variants were switched within one running cluster of `bin/compare-postgresql`, for 3 s each with 512 clients, in three runs that alternated with PostgreSQL.

| Variant | Transfers a second | Mean | Over PostgreSQL's mean |
| --- | --- | --- | --- |
| All sockets on the event loop | 16,985; 15,966; 16,302 | 16,400 | 1.29 |
| `SocketOffloader` moves active clients to the socket thread while the loop is over 75% busy (**kept**); two trials a run | 16,760, 18,142; 17,532, 18,744; 18,597, 16,189 | 17,700 | 1.39 |
| Also one flush to each peer at the end of the loop's turn | 18,898; 17,277; 17,180 | 17,800 | 1.40 |
| The second row without paced groups | 15,130; 18,222; 16,704 | 16,700 | 1.31 |
| The second row without epoch confirmations, which is unsafe and only a bound | 19,378; 19,666; 19,817 | 19,600 | 1.54 |

**The requirement is missed.** The offloader's gain of 8% is about the spread of its trials. With 256 clients it gave 13,100 to 13,200 against 14,000 to 15,200 without it. That was each run's
first trial, and it took 55% more CPU time for each transfer. We suspect the compiler, but a real loss at that load is not ruled out. A socket never moves back.

Not built: a transaction's second fragment needs no confirmation of its own if the gateway has had one from there since the transaction began, and the copy's clock has passed
both that answer's and every version read. That would save three of seven confirmations, or an estimated 5%.
