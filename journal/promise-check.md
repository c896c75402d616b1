# The promise check

## Problem

The simulators run replication and transactions, but not the protocol, sessions, plan caches, dataflow, real sockets or a
real file system. They also share their authors' assumptions. The promises needed a check from the client's side. It was
written from the design and the documents, by a model that wrote none of the engine.

## Method

[docs/guarantees.md](../docs/guarantees.md) lists the workloads, properties and faults. The choices behind them:

- **Most clients send each attempt once.** A retrying client hides a 57P03 that was applied. Every row of a purchase holds
  its attempt's id, so the final state shows which attempt committed. Some sellers use the terminal client, whose four
  outcomes are checked in the same way.
- **Sets beside lists.** A list in one row reveals the order of writers but no phantom. A set with a row for each element
  makes every read a predicate read. Both feed one dependency graph.
- **Real time as a chain.** Each acknowledgement is a vertex in a chain, so real-time order adds a linear number of edges.
- **Half of the clients change nodes** every second or so. Only a request that is sent to a paused node after a newer
  write was acknowledged can expose a stale read. If all clients moved, all would soon block on that node.
- **No disk is lost next to a damaged one.** Damage can stay latent, and losing both copies is outside the promise.

## Does the check find anything?

| Planted fault | Result |
| --- | --- |
| Hand-built histories, one anomaly each | Each is reported under the expected property. |
| PostgreSQL 15, serializable | No violation. |
| PostgreSQL 15, repeatable read | Serializability is violated; snapshots and durability are not. |
| PostgreSQL 15, read committed | Serializability and snapshots are violated. |
| Lepanto with its `fsync` call removed, 16 machines, one power loss of all | 2,751 acknowledged writes missing, and nine other properties violated. |

## Runs on one machine

32 cores shared with other work, at load averages of 40 to 140. Heaps of 384 MiB to 1 GiB. Each run has every fault kind
that existed and that its node count allows, unless it says otherwise. All runs of the command are listed, except two
short ones that passed while the check was being written.

| Commit | Nodes | Seed | Transactions | Result |
| --- | --- | --- | --- | --- |
| c6b1f98 | 5 | 1 | 152,545 | **Failed:** 55P03 reached clients 5 times. |
| about 72666e3 | 5 | 2, two rounds | 227,343 | **Failed:** 55P03 9 times; one refusal took 2.5 s. |
| 0742f7c | 2 | 3 | 31,291 | Passed. |
| 0742f7c | 3 | 4 | 44,316 | Passed. |
| 0742f7c | 7 | 5 | 115,729 | Passed. |
| 0742f7c | 4 | 6 | 114,070 | Passed. |
| a145137 | 5 | 7 | 168,378 | Passed. |
| 0d66306 | 5 | 8, `two_adjacent_paused` five times | 24,258 | Passed. |
| c6465c7 | 8 | 9 | 200,761 | Passed. |
| d8b850e | 5 | 1 | | **Aborted** by a defect of `LocalCluster`; nothing was checked. |
| 29db5c2 | 5 | 1 | 261,599 | Passed. |
| 29db5c2 | 3 | 4 | 120,585 | Passed. |

## Runs on separate machines

One-core virtual machines with 4 GiB, default settings, a round trip of about 2 ms, and a four-core client. A power loss
kills the process without closing its sockets and drops unsynced writes, but tears no 4 KiB block. A stalled disk is capped
at 10 operations a second. The check ran with `--url`, so it did not judge availability or refusals.

| Commit | Nodes | Faults | Transactions | Result |
| --- | --- | --- | --- | --- |
| 0742f7c | 5 | Power loss of one node and of all; a partition and a one-way partition; a pause; a stalled disk | 39,287 | Passed. |
| 759e553 | 16 | Power loss of one node, of two adjacent nodes, and twice of all; node i off, then node i + 1's disk erased; five partitions (one node, one way in each direction, one link, two halves); a pause; a stalled disk | 215,456 | Passed. |
| 759e553 | 16 | Clocks up to 45 s apart | 35,945 | Passed. |
| 5b657ea | 16 | 350 s of random faults about 3 s apart: power loss, partitions (also odd from even nodes, one way), pauses, stalled and full disks, 20% packet loss, clock jumps of up to 30 s on every node | 252,260 | Passed. |
| a145137 | 16 | Node i off for 170 s, then node i + 1's disk erased; a disk full for 130 s, with a power loss meanwhile; three power losses of all, one during the recovery from the last and one with a disk erased | 208,365 | Passed. |
| 9fb3b70 | 16 | The faults of the second row, with one power loss of all | 200,630 | Passed. |
| e29aeb6 | 16, two cores | The faults of the next row | 265,031 | **Incomplete:** a machine was lost, and our script restarted no node after the last power loss. Nothing was violated before that. |
| 4b1f905 | 16, two cores, no warm-up | Power loss of two adjacent nodes, and twice of all; node i off, then node i + 1's disk erased; a partition of one node, and of two halves one way | 189,311 | Passed. |

None of these runs of unmodified code, here or above, lost a write or gave a wrong answer.

## What failed

- **55P03 instead of 57P03.** An interactive transaction that met rows in doubt got an internal SQLSTATE, which a client
  takes for a permanent rejection. Fixed in `transaction`; not seen since.
- **A slow refusal.** With two adjacent nodes dead, one full scan took 2.5 s to fail, at a load average above 100. The likely
  cause was a stalled snapshot round that later ones queued behind. Such a round now delays the next by at most 20 ms.
  It has not recurred, but it was never reproduced either.
- **A terminal stuck on one side of a partition.** When the ring was cut in halves for 8 s, a healthy fragment's terminal
  waited 10.9 s. The terminal client never left two nodes that both answered 57P03. It now replaces a connection after
  1, 2, 4... seconds of refusals. Later partitions of 4 s still stalled some terminals for 3 to 8 s, since a replaced
  connection waits up to 3 s to log in and may land on the same side.
- **The check's own progress property** required one commit of each kind at any time. On two contended cores, a two-node
  cluster was up for about 11 s of its run, and one kind had a single attempt there, which ended with 40001. That made it
  a timing assertion. Its replacement requires a commit of each kind *after* the last fault, and waits up to two minutes.
  A model that did not write the replacement reviewed it.
- **A killed node that still counted as running.** `ProcessHandle.isAlive` is true until the process is reaped, so
  `LocalCluster` refused to replace its disk. It now uses the same test as its wait after a kill.
- **A wrong guess.** A 23 s stall of four healthy fragments looked like a failover bug. The whole machine had run out of
  memory, and the client had stalled too.

## After the new commit path

Wide values now stay in the log, nodes drain on SIGTERM, and slow clients lose their locks. The check reached none of that:
one receipt in sixteen was wide, they were compared only at the end, and no client idled.

| Addition | Does it reach the new code? |
| --- | --- |
| Receipts: 163 KB for each write, in bursts to one fragment, read by key and by scan throughout | One three-node run wrote 2.5 GB, and its stores held 25 kept log files when sampled. With a planted bug, a log that reuses a kept file, a run without faults fails with 195 XX001 errors and an unreadable final state. |
| `stop`, `stop_all` and `kill_in_stop` | Clients get 57P01. |
| A client that idles with `lock_preemption_timeout = '1ms'` | In one run, 19 of its transactions were evicted as "a lost gateway or an idle client". |

The fault order is drawn after the clients' seeds, so more clients give an old seed another order.

One machine, heaps of 768 MiB (512 MiB in `PromisesTest`), load averages of 30 to 270, every fault kind unless stated:

| Commit | Nodes | Seed | Transactions | Result |
| --- | --- | --- | --- | --- |
| e5c47a7, with the receipts and stops | 3 | 11 | 236,221 | Passed. |
| e5c47a7, with all three additions | 5 | 12 | 385,346 | Passed. |
| ee06af6 | 5, TLS | 13 | 285,486 | Passed. |
| ee06af6 | `PromisesTest` | | | **Aborted:** a build replaced its classes. Nothing was checked. |
| c929499 | 3 | 14, `damaged_disk` twelve times | 258,576 | Passed. |
| 544d04a | `PromisesTest`, 5 | 1 | | **Failed:** availability, below. |
| c929499 | `PromisesTest`, 5 | 1 | 108,048 | **Failed:** real-time order, below. Its other three tests passed. |
| 9a0c5a0 | 5 | 15 | 337,661 | Passed, with both defects still present. |
| 9a0c5a0 | 3, TLS | 16 | 280,046 | Passed, likewise. |
| 1ce1cdf, with both fixes | 5 | 17 | 576,302 | Passed. |
| 1ce1cdf | 3, TLS | 18 | 249,578 | Passed. |
| 1ce1cdf | `PromisesTest` | 1 to 4 | | Passed. |
| 0cd329e | 5 | 19, nine of the sixteen kinds | 293,322 | Passed. |
| 0cd329e | 3, TLS | 20 | 393,310 | Passed. |
| 5b975e3 | 3 | 24, the three disk faults and `kill_in_recovery` | 215,499 | Passed. |
| 5b975e3 | 5 | 25, three kinds that damage or erase a disk, and `two_adjacent` | 108,846 | Passed. |

Sixteen one-core machines with TLS and an eight-core client. Availability and refusals were not judged.

| Commit | Faults | Transactions | Result |
| --- | --- | --- | --- |
| c929499 | Power loss of one node, of two adjacent nodes, and three times of all (once with a disk erased, once during the recovery from that); node i off, then node i + 1's disk erased; three partitions (one node, one way, two halves); a stalled disk; a pause | 306,404 | Passed. |
| 9a0c5a0; nodes ran c929499, the same server code, until they restarted | Four partitions (one node, one link, two one-way); 20% packet loss; SIGTERM, then power loss; a silent power loss, then the next node's disk erased; power loss of two adjacent nodes, and of all with a disk erased | 367,146 | Passed. |
| 1ce1cdf | Three partitions (one node, one way, two halves); node i off, then node i + 1 off and erased; power loss of all with a disk erased | 278,566 | Passed. |

- **A keyed read out of real-time order.** Commit C had its timestamp and was still syncing. Commit A, with a higher timestamp on
  another fragment, was acknowledged, and a snapshot between the two saw C but not A. A keyed `SELECT` that began after A's
  acknowledgement then missed C, because it read the applied rows and waited only for prepared writes. The history was
  serializable and lost nothing, but no serial order agreed with the clock. Such a read now waits for commit records that write its
  keys and were appended before it arrived. Later ones are not awaited, or the read of a hot row would starve. The anomaly appeared
  once in these runs, so a passing run says little. The evidence for the fix is a scripted case in `ConcurrencyControlTest`, which
  fails without it. The fix's cost for keyed reads was not measured.
- **DDL in doubt stopped all statements.** With two adjacent nodes dead, a reload of the catalog met an undecided row and was refused.
  Fixed in 46b27e6.
- **Queries on saturated one-core nodes.** After a power loss of all, a join of 42,000 purchases with their tickets exceeded the client's
  10 s timeout for more than a minute, while purchases committed. The cause was not isolated; cold JIT compilers and admission control
  are the candidates. Only 3, 31 and 4 sales audits committed in the three runs, so these say little about snapshots.

## After overload control, routed loading and cold reads

A model that wrote none of it read the engine's changes from 1492921 to f7adeb4. It found two defects by reading and the check found
a third. Each has a test that failed before its fix.

- **Read skew on a deposed primary** (fixed in 7abf52d). A statement of an interactive transaction skipped the epoch confirmation if the
  primary had applied its snapshot. But a decider reports a forgotten commit as aborted, and an abort releases its locks before it is applied.
  A deposed primary therefore answered with a row that lacked a commit which the same snapshot had shown on another fragment. That transaction
  could not commit, but its client saw the rows. No run of this check showed it; `RecoveryTest` scripts it.
- **A refused `BEGIN`** (fixed in 5d467c6). The unread refusal of an overloaded node left the connection idle, not in a failed block. Statements
  pipelined behind that Sync would have committed without the refused ones. A connection that has parsed `BEGIN` is now refused only by its
  session, which costs more; that cost was not measured. `SessionHandlerTest` shows the refusal, not the partial commit.
- **40003 instead of 57P03** (fixed in 692962f). With two adjacent nodes paused, one gateway took 1.6 s to count them as down. It logged nothing,
  but the likely cause is that its own stalls had raised its timeout, and that it ignored the neighbours' reports about nearby nodes. `RecoveryTest`
  gets the same answer in that way. A report now ends the extra wait. If the neighbours' timeouts are raised too, a refusal still takes over a
  second, which the guarantees now say.

One machine, all processes on 8 shared cores, heaps of 768 MiB, load averages of 70 to 260, every fault kind that the node count allows unless stated.
From 5d467c6 on, a third of the bulk writes are `COPY` with `FRAGMENT`. These are all runs.

| Commit | Nodes | Seed | Transactions | Result |
| --- | --- | --- | --- | --- |
| 222e988 | 5 | 31 | 405,166 | **Failed:** one 40003 for a fragment with no live copy, above. All other properties held. |
| 5d467c6 | 3, no warm-up | 32 | 346,296 | Passed. |
| 692962f, with all three fixes | 7, no warm-up | 33 | 219,890 | Passed. |
| 692962f | 5 | 31 | 435,940 | Passed. |
| cfe5cdc | 3, no warm-up | 34 | 138,368 | Passed. |
| f7adeb4 | 7, no warm-up | 35, `kill`, `pause`, `short_pauses`, `stop` and both `two_adjacent` kinds | 79,453 | Passed. |

Sixteen one-core machines with TLS. Availability and refusals were not judged.

| Commit | Faults | Transactions | Result |
| --- | --- | --- | --- |
| 692962f | Power loss of node i, then of node i + 1 with its disk erased; three partitions (one node, one way, two halves); a pause; power loss of all within 9 s | 326,925 | Passed. |
| f7adeb4, on 32 machines with an MTU of 1,500 | Power loss of node i, then of node i + 1 with its disk erased; a one-way partition; two halves; a stalled disk; power loss of all at once | 225,198 | Passed. |

Only the runs at f7adeb4 include the last two changes to the engine: a limit on how many nodes count as slow, and 40001 for a failover
during a large write.

| New in the documents | Evidence |
| --- | --- |
| `COPY` with `FRAGMENT` is atomic, durable and visible once acknowledged | The bulk workload. |
| It reports duplicates and rows of other fragments | `FragmentCopyTest`, without faults. |
| Failures of other nodes do not abort it | None: the check allows any transaction to abort. |
| `node N is overloaded` means not applied | `OverloadTest`. The check has too few clients to cause it. |
| A hedge that waits for silence still sells once; a new primary holds requests; interactive statements see their snapshot | The sales and append workloads. |
| Pruned groups, grid routing and reruns without a slow node leave results exact | `TopGroupPruningTest` and `ExchangeTest`, without node failures. The check has no `LIMIT` on groups and too few nodes for the grid, and was not seen to cause a rerun. Reruns were only read. |
| A keyed read larger than the block cache sees whole transactions | `ColdReadTest` and the model `keyed-read.pml`. |

## After sparse heartbeats and the fan-out policy

A model that wrote none of it read the commits below. It found nothing that loses a write or changes an answer.

| Commits | Finding |
| --- | --- |
| 120e682, 0667119: heartbeats | Three defects, below. |
| 120e682: `concurrentLoadsCommitUnlessTheyShareKey` | As strict about safety, since exactly one load must commit. But it no longer required that the older one wins. `olderLoadWoundsPreparedLoadThatSharesKey` now scripts that order, and fails if the supervisor does not wound. |
| fa35fc0, 40720b0: fan-out | None. The allowance only delays evictions, and a rollback between the first lock and the others is handled. |
| 82ed223, 0627cfc: draw night's verifier | None. The ranges of ids still have no gap, and every column is compared, NULL included. Receipts are compared by the nodes' digests, so draw night no longer tests their way back to the client. The oracles' arithmetic was not read. |
| e2bd1f8, d01d55c, debd31a, dba35eb, b59424b: admission, slow nodes, chunks | None. |
| 2cb64bf, 8e4f008: the client's probes and backoff; 9880113: two tests' file listing | None. |

8aee44b fixes the three defects. Each has a case in `HeartbeatTest` that failed before; no run of this check showed one.

- **Two long timeouts in series.** Nearby nodes began to expect heartbeats only once a neighbour had suspected the silent node. During long
  transactions that takes 750 ms, and they then waited as long again, so a refusal took over a second. The alert now starts at the short timeout.
- **An alert that missed a node.** If one neighbour of a silent node was already dead, the other's alert did not reach a node four positions away. That
  node relied on a heartbeat every 3 s. The report of the silence, which reaches all nodes, now also counts as an alert.
- **Weaker throttling.** A quiet node adjusted its admission limits three times in a row, and only the first saw any commits. After 100 ms of
  late commits, queries still had 38% of the CPU; they now have under 20%. A node that throttles keeps its 10 ms ticks. The cost of those wake-ups was not measured.

The simulators passed these new seeds. Their usual clusters have no distant peers and too few fragments for the fan-out policy, so
`NODE_COUNTS` was edited for the second row.

| Commit | Nodes | First seed | Replication | Transactions |
| --- | --- | --- | --- | --- |
| 08cad86 | as usual | 7,000,000 | 4,000 | 4,000 |
| 0197610 | 10 to 12 | 8,000,000 | 2,000 | 1,000 |

0197610 adds the counter and ranking workloads, a second DDL client and `--burst-clients`. To see what they reach, seed 43 ran with
log statements in the engine, while three nodes in turn shared one core with ten busy loops. It logged 22,956 relayed remainders, 1,828 tasks that pruned,
16,510 queries with a node counted as slow, and only 4 reruns without a lagging node.

One machine, 12 to 16 shared cores, heaps of 768 MiB (512 MiB in `PromisesTest`), load averages of up to 110. These are all runs.

| Commit | Nodes | Seed and faults | Transactions | Result |
| --- | --- | --- | --- | --- |
| 8aee44b, with the additions | 5 | 41, `kill` and `pause`, 1,000 burst clients | 160,133 | Passed, with 52,210 overload refusals. |
| The same | 5 | 42, all | 547,023 | Passed. |
| The same | 7, no warm-up | 43, slow nodes only | 301,342 | Passed. |
| debd31a, with the additions | `PromisesTest` | 1 to 4 | | Passed. |
| 0197610 | 10, no warm-up | 44, seven kinds | 160,654 | **Failed:** one 40003 for a fragment with no live copy. All other properties held. |
| 924ec20 | 5, TLS, no warm-up | 45, all, 1,000 burst clients | 1,333,795 | Passed, with 390,223 overload refusals. |
| 2cb64bf | 5 | 46, all | 703,427 | **Failed:** one XX001. All other properties held. |
| 2cb64bf | 7, TLS, no warm-up | 47, all, 1,000 burst clients | 783,991 | Passed, with 255,989 overload refusals. |
| 5af556e, with the fix | 5 | 46, all | 678,897 | Passed, but no read met damage. |
| 5af556e | 3, no warm-up | 48, `damaged_disk` twelve times | 757,225 | Passed. Running nodes found damage twice. |

**A scan of a damaged file** (fixed in 5af556e). Damage stayed latent for five minutes, until the final read met it. The copy gave up its role
12 ms later, but the client got XX001, which it takes for permanent. Only keyed requests were repeated. A dataflow now treats damage as a node
failure, unless it reads an input, whose own damage must be reported. The evidence is `DamagedScanTest`, which failed before.

**The failure of seed 44** ([fixed later](#after-the-fixed-refusal-timeout)). Twelve short pauses on the busy machine preceded the pause of two adjacent nodes. Their neighbours'
timeouts stood at 345 and 476 ms. A node is down after three timeouts, so the refusals began after 1.3 to 1.5 s. Counting two adjacent silent nodes as down after 750 ms was considered and not built. By arithmetic it would meet the second for timeouts
of up to about 570 ms instead of 300, and it would fail a running report after a stall that the report now survives.

Sixteen one-core machines with TLS and a six-core client. Availability and refusals were not judged.

| Commit | Faults | Transactions | Result |
| --- | --- | --- | --- |
| 8e4f008 | Power loss of node i, then of node i + 1 with its disk erased; four partitions (one node, one way, two halves, one link), two of them while those nodes returned; a pause; a stalled disk; power loss of all at once | 269,672 | Passed. |
| 8e4f008, 300 burst clients | Ten busy loops on one node; two adjacent nodes cut off; power loss of the overloaded gateway | 232,622 | Passed, with 7,066 overload refusals. |

The counts include failed logins. Only 63 rankings committed in the two runs. The warm-up took 40 to 73 s after the power loss of all,
so fragments served again 55 to 79 s after the restart. Earlier commits took the 16 to 29 s below.

## After the fixed refusal timeout

Ten nodes with heaps of 768 MiB, no warm-up, seed 44, all processes on four cores. The failed run had 12 to 16, and its seven kinds
were not recorded, so this is not an exact repetition. "Seven" here is `--faults kill,pause,short_pauses,stop,two_apart,two_adjacent,two_adjacent_paused`,
and "pauses" is `--faults short_pauses,two_adjacent_paused --rounds 2`. These are all runs.

| Commit | Faults | Transactions | Result |
| --- | --- | --- | --- |
| 07f83ff, before the fix | Pauses | 63,565 | **Failed** as before: one 40003 for a fragment with no live copy. |
| 09f1d66 | Pauses | 47,464 | Passed, with the neighbours' timeouts at 415 and 423 ms. |
| 09f1d66 | Seven | 129,513 | **Failed:** five scans were refused after 1.3 to 2.4 s, with two nodes killed. |
| fecdd41 | Seven | 137,163 | Passed. The slowest of 48 refusals took 424 ms. |

The slow refusals came from the scans' tasks, after a snapshot and at the priority of queries, on nodes whose code was still cold.
The gateway now refuses a scan of a fragment that it knows to be unavailable before it takes a snapshot (bf476a2).

## Aborted transactions, outcomes and double faults

The check had passed at a870af9, which broke the promises in six ways. It ignored what aborted transactions saw, took 57P01 for unknown, and never damaged
both copies. A model that wrote none of the fixes extended it, and compiled the new check into a870af9, whose own terminal client it then used.

| Addition | Violations at a870af9 |
| --- | --- |
| Locking reads | 15 to 183 mixed states in each of 11 runs. |
| Divided pipelines | 12 to 102 partial orders in each run. |
| A voucher after each rejection | 7 whole orders were rejected and stored, in a run with four pauses and no terminations. |
| Termination during a commit | Orders that got 57P01 were stored. |
| `clock_jumps` | 18 of 90 snapshots held a later commit. The probes run with the load suspended. |
| `both_logs_damaged`, `damaged_log_disk_loss` | 1 and 10 violations of durability. |
| `two_adjacent_in_update`, `_load`, `_ddl` | A healthy fragment refused sales in 2 of 2, 2 of 3 and 1 of 2 faults. |

`two_adjacent_in_load` found nothing in five runs. Other delays did not help: the load's catalog lock had made another fragment the decider.
Only the last row below has the corrected fault.

Each run had one eight-core machine and heaps of 768 MiB. "Seven" and "pauses" are as in the previous section.

| Engine | Nodes | Seed and faults | Transactions | Result |
| --- | --- | --- | --- | --- |
| Before backdated commits | 6 | 1, `pause` and the new kinds | 227,920 | Passed. |
| The same | 5 | 51, all | 983,141 | Passed. |
| The same | 10 | 44, seven | 276,570 | Passed. |
| The same | 3 | 52, all | | Stopped unchecked, to free the machine. |
| About 32f6d03 | 3 | 53, all | 705,519 | Passed. |
| The same | 5 | 54, all | 974,517 | Passed. |
| fa28400 | 3, no warm-up | 56, all | 420,697 | Passed. |
| fa28400 | 5, no warm-up | 55, all | 421,137 | Passed. |
| fa28400 | 10, no warm-up | 44, seven | 184,048 | Passed. |
| fa28400 | 10, no warm-up | 44, pauses | 74,120 | Passed. |
| fa28400 | 10, no warm-up | 57, all | | Abandoned unchecked after 14 of 23 faults, at a load average of 45. |
| 4c11e16 | 5, no warm-up | 58, all | 603,004 | Passed. |
| 4c11e16 | 5, no warm-up | 59, the three kinds of wide commit, three times | 474,423 | Passed. Nodes that were paused repeatedly took up to 46 s to be in sync. |

| Simulator | Engine | First seed | Seeds | Result |
| --- | --- | --- | --- | --- |
| Transactions | 940610e | 20,000,000 | 100,000 | Passed. |
| Adjacent failures; replication; several disk faults | 940610e | 20,000,000 | 2,000; 5,000; 5,000 | Passed. |
| Four variants of transactions | About 32f6d03 | 21,000,000 | 2,000 each | **Failed:** duplicate keys at 21,000,747, 21,000,859 and 21,001,707. |
| The same, after the fix of backdated loads in e98313a | d34ef31 | 21,000,000 | 2,000 each | Passed. |
| Transactions; adjacent failures; several disk faults | d34ef31 | 21,000,000 | 32,000; 3,000; 10,000 | Passed. |
| Sessions | d34ef31 | 21,000,000 | 2,000 | **Failed** at 21,001,262: the checker did not know 53100. |
| Sessions | fa28400 | 21,001,000 | 3,000 | Passed. |
| Transactions; replication | fa28400 | 22,000,000 | 100,000; 10,000 | Passed. |

The same model reviewed the tests that the fixes had changed.

| Test | Finding |
| --- | --- |
| The replication checker after an accepted loss | Too weak: it allowed the loss of everything. Records before the first damaged one must now remain. |
| 53100 in the transaction simulator | Too weak. It now needs a disk that was full, in the session simulator too. |
| `ExpensiveStatementTest` | It retried a wrong value, but not its last queries after a failover. Both are corrected. |
| `PlantedBugCheck` | Six bugs now fail an assertion of the engine first, which did not count. It does now, and all 43 and 13 bugs are caught. Removing only the proposer's fence is left to Spin. |
| `ScalingTest` | Stricter than before. With 1,000 nodes it did not start in nine minutes, because each publication of the placement searched all fragments for refusals. It now takes five to eight. The idle maximum there varies from 81 to over 120 messages, so the limits beyond 256 nodes have a margin for that. |
| `FailureDetectorTest` | Follows a deliberate change of policy: three stalls of 100 ms no longer prevent a failover. Both sides of the new limit are tested. |
| `keepsRolesWhenAllDisksStallTogether`, `CommitPointTest`, `refusesSnapshotFromTheFuture`, `OverloadTest`, `ResourceLimitsTest`, the terminal client's tests | As strict or stricter. |

## Sequences, foreign keys, savepoints, online DDL and staged joins

A model that wrote none of these features added a workload for each, and planted five bugs in the engine. They were present together in two runs on three nodes,
without faults.

| Planted bug | Reported as |
| --- | --- |
| A node uses one value beyond its block | 85 violations of unique values. |
| A read of a key range takes no lock | 11 missing parents. |
| Each stage of a join reads the latest rows | Joins of several versions. |
| One undo record in twenty is missing | 14 transactions with undone writes. |
| Online validation omits its second scan | 4 valid constraints with a violating row. |

The first run missed the last two. Its violating rows came and went on a timer, so few met a validation; one now races each `ADD CONSTRAINT`.
Its savepoint bug affected only large write sets, and why that stayed invisible was not established.

Heaps of 768 MiB, no warm-up, every fault kind but `clock_jumps`, all processes on the given cores of a shared machine. These are all runs of the command.

| Engine | Nodes | Cores | Seed | Transactions | Result |
| --- | --- | --- | --- | --- | --- |
| c8981c8 | 3 | 3 | 61 | 144,767 | **Failed** through a defect of the check: two workloads used one table name. Atomicity and unique values cannot be judged; all other properties held. |
| d7fa78f | 5 | 6 | 64 | 407,709 | Passed. |
| bcc4bbd | 3 | 3 | 65 | 117,240 | Passed. |
| bcc4bbd | 5 | 6 | 66 | 314,637 | Passed. |

The faults found less than a comparison with PostgreSQL 15 did, by about 500 written statements and two random generators.

| Finding | State |
| --- | --- |
| From its ninth run on, an `UPDATE ... FROM` or `DELETE ... USING` on small tables skipped rows without an error. | Fixed in 2d84138. |
| In a dataflow, `currval` returned the last value of the batch instead of its own row's. | Fixed in 6596934. |
| Two cascades into one composite key, and an upsert that moves a referenced key to another row, failed with 23503. | Fixed in 943e772. |
| An upsert on a table that is its own parent fails with 23503 if it writes a reference to a key that it removes. PostgreSQL applies `SET NULL` or `SET DEFAULT` to that row too. | Open. |

At bcc4bbd, on four nodes with `table_scan_procedures = aggressive`, 30,923 random requests on 30 data sets gave no wrong row. They included 2,671 writes with `FROM` or `USING`.
Seven inserts that violated two constraints reported the other one than PostgreSQL. The generators are not in the repository.

A separate script held advisory locks 1,504 times through nine kills and six pauses of three nodes. No two holds overlapped, and 871 reads of temporary tables were right.
Rolling upgrades, key affinity and cursors were not checked under faults.

At 0353810, the check with these workloads passed on 16 one-core machines without a warm-up, over 268,299 transactions. The faults were power losses of two single nodes, a partition
of five from eleven, a one-way partition of one node, and a power loss of all.

## What falls short

- **Latency.** Writes over 200 ms were common, with and without faults. The mix saturates one-core nodes (97% CPU on five
  of them at about 230 transactions a second), and JIT compilers took about half of a node's CPU time in its first minute.
  These runs say nothing in favour of the 200 ms target.
- **Restart time.** After a power loss of all 16 machines, sales resumed after 16 to 29 s, and at 8e4f008 after 55 to 79 s. Most of that is the JVM's start
  and the warm-up.
- **Small data.** No table exceeds half a million rows, so rebuilds take seconds, and long rebuilds and spills are untested.
- **Wide commits.** The decider is paused before the commit, so those faults exercise aborts. Only the simulator fails it after the register has chosen a commit.
