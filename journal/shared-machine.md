# 64 nodes on one machine

## Problem

Draw night on 64 node processes with 32 cores had a result time of 21 s, a p99 of 732 ms and a maximum of 1,857 ms. The limit is 200 ms.

## Method

The ledger's latencies were merged, for each second, with every thread's running and run-queue time and with the safepoint logs.
A quarter of the run, 16 nodes on 8 cores, served for comparisons. **Other work shared the machine in every run, and each row is one
run**, so only large differences count. Linux's autogroups give each session an equal share, whatever its threads' priority, which spoilt the first profile.

## Roofline

Sales alone take about 14 cores. Each node sees 59 purchases a second, so nothing is batched and every wake-up finds cold caches.
The report needs about 45 s of CPU time for operators and exchanges, or 2.5 s of the other 18 cores. A kill costs a purchase 90 to
120 ms ([failover latency](failover-latency.md)).

## Causes

The compilers used 7 to 10 cores throughout the report, twice as much as the queries, because each of 64 JVMs compiled the same code
again. The event loops then waited up to seven times as long as they ran. The disk and the generator's collector showed nothing.

| Why the nodes were cold | Change |
| --- | --- |
| The default heap of 671 MB was below the 1,100 MB that the warm-up of queries required. | It requires 600 MB. The heap held about 240 MB after it. |
| The warm-up was limited by wall time. With half a core most nodes ran 500 to 2,000 transactions, of the 5,000 that it is sized for. | `WarmUpTimer` counts CPU time while a node has less than one core. |
| Each node was told that it had two cores, which nearly halves the warm-up's limits. | It is told one, from 16 nodes with at most a core each. |
| On 16 of 64 nodes the warm-up failed, because another process took a port that it had chosen. | The ports stay reserved. |
| With the above, it failed on 42 nodes of a very busy machine: loading its tables took over 30 s. | The timeout is two minutes. |

A full collection now follows the warm-up, so that its garbage is not collected under traffic. That was not measured alone.

## Each change's gain

On 16 nodes and 8 cores, from the close of the draw to the report's end:

| Configuration | Time | p99 | Maximum | Compilers' CPU time |
| --- | --- | --- | --- | --- |
| Only the reserved ports | 15.5 s | 62 ms | 277 ms | 40 s |
| And one processor, with the commits' warm-up by CPU time | 12.1 s | 32 ms | 141 ms | 37 s |
| And the warm-up of queries; two runs | 5.6, 7.0 s | 24, 31 ms | 104, 108 ms | 15, 17 s |
| The same with two processors and equally long warm-ups | 5.3 s | 31 ms | 104 ms | 13 s |

So the guess that the JVMs had too many threads was wrong: one processor helps only through the longer warm-up.
The [figures for 64 nodes](../docs/benchmarks.md#many-nodes-on-one-machine) are in the manual. The cost is the start-up, which
grew from about 50 to 110 s, and a restarted node's return, which grew from 14 s to between 28 and 36 s.

## Priorities

A safepoint waits for every thread that runs Java code. When other processes have the cores, a query's thread at nice 10 can stay
preempted for long, and its whole node waits with it. In the run in which 42 warm-ups failed and other work had a third of the cores, 160 of
174 threads that were over 25 ms late were queries' carriers. Pauses reached 259 ms, needless failovers followed, and the slowest purchase took 717 ms.

| Tried, and not kept | Nodes | Time | p99 | Maximum |
| --- | --- | --- | --- | --- |
| Queries and the optimizing compiler under `SCHED_IDLE`, before the warm-up changed | 16 | 25.3 s against 15.5 | 38 ms against 62 | 197 ms against 277 |
| Queries at nice 0 and the compiler at 12, which then delays safepoints itself | 16 | 6.9 s against 7.0 | 83 ms against 31 | 150 ms against 108 |
| Queries at nice 4 and the compiler at 10 | 64 | 6.7 s against 8.7 | 40 ms against 25 | 113 ms against 114 |

## Headroom

In the run of 8.7 s the compilers still used 75 s of CPU time, more than the queries. JDK 25 cannot share compiled code between processes.
