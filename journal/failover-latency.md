# The latency of a failover

## Problem

At 15,000 purchases/s on 8 nodes, the slowest purchase took 772 to 870 ms with a kill and 311 to 347 ms with a pause. The limit is 200 ms.

## Floor

Silence is suspected 60 to 90 ms after it begins: a 20 ms heartbeat period, a 60 ms timeout and a 10 ms tick. The register then needs two
rounds with a sync each, and the marker one more. A purchase that was in flight needs two further commits, to abort its attempt and to
repeat it. That is about 90 to 120 ms on an idle machine.

## Method

Each purchase's times from the ledger were merged with the nodes' logs and the collector, class-loading and deoptimization logs.
Runs with figures had 8 nodes and 15,000 purchases/s on a quiet 32-core machine. Each figure is one run, so only large differences count.

| Step | Kill or pause | Fail-back |
| --- | --- | --- |
| Start of the query that triggers the fault, to suspicion | 80 to 110 ms | |
| To the new configuration | 2 to 17 ms | 3 to 46 ms |
| To serving | 15 to 28 ms | 3 to 19 ms |
| Backlog gone | 100 to 400 ms later | |

So the protocol is near its floor, and the maximum is set by the backlog. The node that takes over is 60 to 70% busy before it does.

## First round: the backlog

| Cause | Change | Effect |
| --- | --- | --- |
| Each node had one full collection of 72 to 124 ms when metaspace first grew past its threshold. A failure loads classes, so they came together, and each caused another failover. | `-XX:MetaspaceSize=512m` | The maximum of a pause's rejoin was 257 and 540 ms before, and 53 and 212 ms after. |
| The first broken connection sent the load generator's sockets, scheduler and driver back to the interpreter, for all terminals at once. | No uncommon traps in the generator | A kill's maximum was 451 ms without and 286 ms with. Generating data takes about 15% more CPU. |
| With a 50 ms delay, 30 to 45% of all purchases were hedged during the backlog, nearly all onto the overloaded node. | 80 ms | With a kill, 286 ms at 50 and 186 ms at 100. With a pause, 142 ms at 50 and 213 ms at 100. The value between them was chosen without a run of its own. |
| A query waited 420 ms for a paused node. | It leaves once the node is deposed and misses a probe. | Not measured alone. |
| A hedged purchase waited up to 80 ms more for the prepared attempt of its paused gateway. | The primary probes that gateway before anyone waits. | Not measured alone. |
| The node that took over a primary also became the temporary backup of the fragment before it. | The next node does. | Not measured alone. |
| Waiting requests polled every 5 ms, and terminals logged in again during the failover. | They wake on a new placement; logins wait 0.5 s. | Not measured alone. |

After this round, eight pauses had maxima of 135 to 280 ms, eight kills 162 to 549 ms, and their rejoins up to 567 ms. Ten of the
sixteen runs missed the limit. The healthy p99 was 41 to 43 ms.

## Second round: many unrelated causes

The timeline gained each thread's running and run-queue time for every 100 ms, a probe that synced a file every 20 ms, and stack
samples of a late event loop. "Busy" runs shared the machine with other work, which made it up to twice as slow. Each figure is one
run, so the evidence for a change is that its own symptom left the trace.

| Symptom | Cause | Change | Effect |
| --- | --- | --- | --- |
| About once a second, one loop ran at 83% and waited 15% for its core, with a flat profile. One rejoin collapsed for 7 s, to 3.8 s a purchase. | The disk has one queue, so one core takes all its interrupts. This kernel counts them as the thread's time, and a saturated loop never sleeps, so it stayed there. | `InterruptAvoidance` | Quiet: the healthy p99 fell from 61 to 26 ms, and the maximum from 139 to 58 ms. Those two commits also differ by the next row. Busy, alone: the p99 before the report fell from 55 to 22 ms. |
| A probe of 16 logs had writes of 22 to 25 ms. | A file for wide values was created, and its directory synced, inside a commit. | It is created ahead. | 1 ms in the probe; not isolated in a node. |
| 467 of 7,500 purchases were hedged in the second of a failure, although only 250 terminals had lost their gateway. Terminals also logged in at once. | A terminal could not tell a dead gateway from a waiting one. The error of its first attempt also started a third, on the slot without a connection. | Progress messages; no attempt starts while another shows life. | 237 to 246 retries in each run on 8 nodes, which is the failed node's 250 terminals. |
| 73 ms from a new configuration to its first commit (busy). | Every waiting request polled the new primary every 2 ms, which is the likely cause. | It holds them until it serves. | 5 to 17 ms (quiet), 21 ms (busy). |
| At a fail-back, the probe's sync took 102 and 123 ms, and purchases up to 288 and 438 ms. | Each temporary backup deleted its whole log at once, on a file system with `discard`. | One file at a time, at 125 MB/s. | The probe's worst sync in a rejoin was 20 and 11 ms. |
| The load generator paused for 10 to 38 ms every second, for all terminals. | G1. | Generational Shenandoah. | Pauses under 10 ms, and mostly under 1. |
| Then all terminals stalled for up to 440 ms, at the times of its cycles. | Probably its growing heap, whose new regions are touched under a lock. | A fixed heap. | Not seen in the next 19 runs. |
| The generator used 6.3 cores, over half of that in `futex`. | 32 carrier threads woke each other. | At most 8. | 4.0 cores with 6, and 4.3 with 8. |
| A failover discarded compiled code at about 35 places, and loaded 23 classes. | The warm-up had one failover with eight transactions in flight, and no pause, return or rejection. | 48 clients for 4 s, a pause, a restart and both fail-backs. | About 14 places and 11 classes. |
| Hash tables turned into trees during a failover. | A commit id has two sequences that advance together, so its default hash used one bucket in 32. | A better hash. | Not measured alone. |
| All sixteen copies flushed in the same 300 ms, with purchases of 100 to 200 ms (busy). | Checkpoints followed the log's size, which is equal everywhere. | A random threshold; the optimizing compiler at nice 8; queries stop for 120 ms at a new epoch. | Not measured alone. |

## Result

All sixteen runs met the limit, with maxima of 106 to 180 ms and rejoins of at most 64 ms
([table](#runs-with-a-fault)). The floor is 90 to 120 ms. On the busy machine a kill still reached 222 to 275 ms,
because the backlog took 150 ms to drain. The next step there is to save the commit that aborts an attempt in flight: a request
could carry its epoch, and a later primary could then answer from its outcome table alone.

The report was slowest when node 1 failed, in both rounds and with both faults. A run with a tenth of the data showed no difference
between nodes 1 and 2, and the cause is unknown.

## Runs with a fault

One run each at commit 2ff7050, with the command of the [benchmarks](../docs/benchmarks.md#with-a-failure).

| Fault | Result time | p99 | Maximum | Over 200 ms | Rejoin | Its maximum | Over 200 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pause node 0 | 1.94 s | 85 ms | 131 ms | 0 | 1.8 s | 28 ms | 0 |
| Pause node 1 | 3.05 s | 84 ms | 151 ms | 0 | 1.9 s | 44 ms | 0 |
| Pause node 2 | 2.29 s | 84 ms | 129 ms | 0 | 1.8 s | 32 ms | 0 |
| Pause node 3 | 2.09 s | 85 ms | 174 ms | 0 | 1.8 s | 27 ms | 0 |
| Pause node 4 | 1.91 s | 83 ms | 106 ms | 0 | 1.7 s | 37 ms | 0 |
| Pause node 5 | 1.98 s | 84 ms | 122 ms | 0 | 1.7 s | 39 ms | 0 |
| Pause node 6 | 2.07 s | 85 ms | 125 ms | 0 | 1.8 s | 33 ms | 0 |
| Pause node 7 | 1.86 s | 84 ms | 109 ms | 0 | 1.7 s | 28 ms | 0 |
| Kill node 0 | 1.81 s | 67 ms | 131 ms | 0 | 20.1 s | 40 ms | 0 |
| Kill node 1 | 4.67 s | 50 ms | 180 ms | 0 | 21.1 s | 58 ms | 0 |
| Kill node 2 | 2.56 s | 79 ms | 173 ms | 0 | 21.1 s | 64 ms | 0 |
| Kill node 3 | 2.51 s | 55 ms | 147 ms | 0 | 20.6 s | 38 ms | 0 |
| Kill node 4 | 2.72 s | 47 ms | 135 ms | 0 | 21.3 s | 56 ms | 0 |
| Kill node 5 | 2.19 s | 57 ms | 135 ms | 0 | 20.7 s | 29 ms | 0 |
| Kill node 6 | 2.25 s | 42 ms | 140 ms | 0 | 20.1 s | 43 ms | 0 |
| Kill node 7 | 1.92 s | 66 ms | 155 ms | 0 | 20.0 s | 31 ms | 0 |

Every run was verified and held at least 14,998 purchases/s, and no purchase failed or took over 200 ms. The p99 of a pause is the
hedge delay of the paused node's own terminals. The two runs that hit node 1 took 1.58 and 2.42 times the mean healthy result time of 1.93 s.
In the second, the virtual cores waited 50 s for the host, against at most 11 s in the other fifteen. The other fourteen took at most 1.41 times as long.

Node 1 again, at commit f7adeb4, in the order of the runs. All were verified, and no purchase failed or took over 200 ms, during the rejoin either.
The last column is the time that the virtual cores waited for the host in the whole run.

| Fault | Result time | Ratio to the healthy run | Achieved rate | p99 | Maximum | Rejoin | Its maximum | Wait for the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Kill node 1 | 3.75 s | **1.88** | 14,976/s | 45 ms | 145 ms | 21.3 s | 46 ms | 67 s |
| None | 1.99 s | 1 | 14,988/s | 24 ms | 53 ms | | | 13 s |
| Pause node 1 | 2.60 s | 1.31 | 14,997/s | 85 ms | 140 ms | 1.9 s | 36 ms | 6 s |
| Kill node 1 | 1.74 s | 0.87 | 14,980/s | 54 ms | 122 ms | 20.1 s | 132 ms | 2 s |
| Pause node 1 | 2.45 s | 1.23 | 14,994/s | 77 ms | 122 ms | 1.8 s | 30 ms | 3 s |

**The limit of 1.5 times the healthy result time is met in 17 of the 20 runs with a fault, and missed in three of the six that hit node 1.** Two of the misses are the
kills with waits of 50 and 67 s for the host. The third, the pause at 1.58, had no such wait and did not recur in two repeats.

## A new cluster

`bin/bench-cold-start`: pgbench offers eight new nodes 15,000 purchases/s from their first second, with no ramp. **That misses the limit of 200 ms in three of four
runs**, including the one on an idle machine. A single node that returns to a running cluster meets it.

| Run | Maximum in each of the first four seconds | Over 200 ms |
| --- | --- | --- |
| Commit f7adeb4, with nothing else on the machine | 763, 622, 28, 17 ms | 7,980 of 55,925 |
| Three earlier runs, at a load average above 100 | 937, 815, 376, 34 ms | 12,647 |
| | 95, 40, 36, 30 ms | 0 |
| | 282, 75, 22, 43 ms | 315 |

## The healthy p99

It is 22.5 to 24.4 ms during the report, against a target of 20. One purchase in eight needs two commits in sequence, so the floor is
about twice the median of 6 ms. Before the report the p99 is 11 to 14 ms. In one report of 3.5 s the nodes had nine collections of 6 to
15 ms, each of which delays about a third of the purchases, and on the busy machine their compilers used 3 cores.

| Tried | Result |
| --- | --- |
| A thread for the clients' sockets | 25 ms against 26 (quiet). Not kept. |
| Filling log files with zeros although they will hold wide values | A probe's median sync fell from 2.2 to 1.2 ms, but the p99 before the report was 23 ms against 20 (busy). It doubles the writes. Not kept. |
| `MaxTenuringThreshold=0` | Pauses of 10.1 ms against 9.4 during the report (busy). Not kept. |
| `MaxGCPauseMillis=7` | Pauses of 6.4 ms, and at least twice as many. The host was three times as fast in that run, so it decides nothing. |
| ZGC in the generator | No pauses, but 3.7 cores against 2.7. |

## What failed, or was not built

- **No uncommon traps in the nodes** too: a kill's maximum rose from 186 to 975 ms. The slower code costs more than the deoptimizations.
- **A wrong guess:** that a kill is cheaper than a pause. The kernel frees the heap before it closes the sockets, so the heartbeat timeout
  came first in nearly every trace, and the closing connections then add work on every node and terminal.
- **A lower timeout.** Ordinary collector pauses reach 30 ms, and a needless failover under load costs more than the 20 ms that it would save.
- **One view of node health for all terminals of a process** would have removed the needless hedges without a new message. Real
  terminals share no process, so it would only have flattered the benchmark.
- **A wrong guess:** that the stalls were syncs of growing log files, since they began when the pre-filled files ran out. Timing each
  write showed two over 15 ms on serving nodes in a whole run, both inside a collector pause. Growing files need more disk requests, and so more interrupts.
- Traces on a machine with a load average over 100 showed maxima of 500 ms at 2,000 purchases/s, and were useless for anything but causes.

## Third round: single purchases

At bcebc82, pauses had maxima of 141 to 211 ms. A temporary patch made each terminal record the node, start, end and SQLSTATE of every attempt of a slow
purchase. The purchase of 211 ms itself did not recur in four traced nights, so its cause is inferred.

| Trace | Cause | Change |
| --- | --- | --- |
| The hedge got 23505 after 86 ms, but the read of the key began after 138. | The terminal's next purchase had taken the one remaining connection, and waited for the failover. A rejection has three such steps: read, fence and read. | `submitTransaction` holds later purchases back for up to the hedge delay. The gaps in the traces examined were then at most 8 ms. |
| A suspicion could take 60 to 90 ms. | A heartbeat period of 20 ms, and a tick of 10. | A busy node's heartbeats every 10 ms, and a tick at the deadline. Seven pauses were suspected after 61 to 65 ms. |
| A hedge alone took 89 and 114 ms, in two of fourteen nights. It ended 84 and 111 ms after the new primary served. | Found by reading. The first attempt had prepared on its gateway's own fragment. The new primary restored it, and then probed that gateway for another 90 ms. | It resolves such a transaction at the takeover. `RecoveryTest` covers it; only the two nights of node 7 ran with it. |

The median of the pauses' maxima fell from 156 to 129 ms, together with all other changes since bcebc82. That of the kills stayed at 132 to 134 ms.

## The healthy night since a870af9

Commits a870af9 and bcebc82 each ran `bin/lepanto bench draw-night --nodes 8 --memory 3g --tickets 100000000 --rate 15000 --terminals 2000` three times,
alternately, with nothing else on the machine.

| | a870af9 | bcebc82 |
| --- | --- | --- |
| Load | 7.4, 6.3, 6.4 s | 6.6, 6.6, 6.8 s |
| Seal | 0.10, 0.06, 0.08 s | 0.12, 0.10, 0.11 s |
| Settlement | 0.26, 0.11, 0.13 s | 0.22, 0.15, 0.16 s |
| Result time | 2.54, 1.63, 1.81 s | 2.76, 2.06, 2.46 s |
| Achieved purchases/s | 15,006; 14,991; 14,984 | 14,964; 15,003; 14,995 |
| Purchase p50 | 7.5, 5.4, 5.5 ms | 6.3, 5.4, 5.6 ms |
| p99 | **27.6**, 17.7, **21.1** ms | **29.2**, 20.0, **24.4** ms |
| Maximum | 60, 37, 45 ms | 58, 36, 51 ms |
| Over 200 ms | 0 of 39,689; 25,391; 28,486 | 0 of 43,177; 32,483; 38,598 |
| Maximum over all sales at the full rate | Not measured | 58, 36, 51 ms |
| Wait for the host | 43, 0, 0 s | 11, 1, 1 s |

Every result time counts, and no purchase failed. **At bcebc82, the p99 of 20 ms is missed in two runs**, and the third is at the limit.

bcebc82 is slower in every pair. Its median result time is 36% longer, and its median p99 16% higher, though the ranges overlap.
Repeated reports are about as fast in both, so the likely cause is the warm-up, whose queries resemble the report's only in a870af9. A warm-up that was 6 s longer
gave result times of 2.53, 2.20 and 2.37 s, against 4.59 (on a busy host), 2.55 and 2.60 s at 4b1f905, and a p99 of **24 to 26 ms** ([compilation](compilation.md#four-cores)).
One query, `frequent_winners`, takes 0.44 to 0.66 s, against a median of 0.32 s at the [baseline](baseline.md#alternating-runs).

In the next table, each figure is one night on 8 nodes, at 15,000 purchases/s without key affinity. The versions alternated.

| | a870af9 | Later |
| --- | --- | --- |
| Result time, s; later is 5a7fda9 | 1.60, 2.91 | 1.98, 2.12 |
| The next three reports of the faster night, s | 1.06, 0.85, 0.93 | 1.09, 1.07, 0.91 |
| Result time without a warm-up of queries, s; later is 3f6532b | 4.06, 3.67 | 4.06, 4.48 |

At 5a7fda9 the queries waited neither for the disk nor for the idle reserve, which excludes those two suspects. They ran for 10 s, waited 13 s for a core and were
throttled for 4 to 6 s. In both versions the optimizing compiler used 8 to 11 s of CPU in the 3 s from the close. A warm-up halves the result time, and warm reports are
equal, so the difference lies in what each warm-up leaves uncompiled. The spread is too large to exclude a smaller cause beside it.

## Three slow nights with a fault

Three of sixteen nights exceeded 1.5 times the healthy result time: kills of nodes 5 and 7, and a pause of node 7. All three had much steal time.
To separate the host from the product, commit 0353810 ran a healthy night and these three cases in rotation, for three rounds.
[Benchmarks](../docs/benchmarks.md#with-a-failure) has all twelve nights. `/proc/stat` was read at each progress line.

- Rounds 2 and 3 had at most 1.5 s of steal time in a night, and ratios of 1.13 to 1.26. That excludes a fixed cost of these nodes.
- The healthy night of round 1 was slower than any with a fault, at 6.26 s. The host stole 207 s in the 20 s of sales before the close, and 71 s in the next 8 s.
- We had assumed that a whole run's steal time describes its report. It does not: one kill of node 7 had a ratio of 1.56 with 0.08 s stolen during the report, and 19 s
  during the rejoin. Its load time was normal, at 6.1 s. Other tenants can also slow shared cores and caches without steal time, but that was not measured, so a cause in the product remains possible.

## The cost of the application features

Sequences, foreign keys, savepoints, tagged messages and the audit log arrived between 5a7fda9 and 1c642cb, together with work on speed. The healthy night on 8 nodes ran
alternately on 32 otherwise idle cores, without key affinity. It is no slower, but these runs do not separate the features' cost from the gains.

| | 5a7fda9 | 1c642cb |
| --- | --- | --- |
| Result time | 3.66, 3.00, 2.44 s | 3.53, 2.16, 1.86 s |
| Purchase p50 | 8.5, 7.3, 6.4 ms | 9.0, 6.6, 5.6 ms |
| p99 | 28, 29, 24 ms | 31, 23, 23 ms |
| Wait for the host | 16, 4, 1 s | 16, 1, 1 s |
