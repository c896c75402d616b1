# Keeping sales ahead of queries

## Problem

The first controller watched how late the event loop's timers were, and cut only the CPU share of queries
([overload.md](overload.md)). It could not see a congested link or disk, and could not slow them.

## Design

- **Signal.** The time from a short transaction's log append to its apply. It passes through the CPU, the disk and the link of
  both copies, so the congested resource need not be identified. Twice the minimum of the last 10 to 20 s is subtracted, so that
  a slow disk or a long link is not taken for congestion. Bulk writes and snapshot barriers give no sample, so a cluster without
  sales is never throttled.
- **Control.** Every 10 ms the limits are multiplied by 0.7 if the delay is over 5 ms, and by 1.08 otherwise. A disk or link has
  no known capacity, so its cut applies to the rate that was really used.
- **Priority.** Carriers of query threads get nice +10. Threads on which commits wait get a 0.1 ms time slice, with which Linux
  6.12 and later lets them preempt on waking. `SCHED_IDLE` was not built: an unprivileged thread cannot leave it, and a starved
  thread would hold up every safepoint.

## What failed

All local runs: `bench draw-night --nodes 8 --tickets 100000000 --rate 15000 --terminals 2000`, on 32 cores, one run each.

**The slowest commit of a tick as the signal.** With 19 commits in a tick, one is over 5 ms most of the time, with or without
queries. The report ran at the floor, and purchases gained nothing:

| Controller and priority | Report | Purchase p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| On, slowest commit | 3.4 s | 5.5 ms | 39 ms | 99 ms |
| Off | 1.2 s | 7.1 ms | 36 ms | 84 ms |

**A phase for each thread.** Each thread ran in its own share of a 4 ms period, so that threads would take turns. A bulk load has
many more threads than cores, and kept 8 to 11 cores busy whatever the share. All threads of a node now pause together.

**Blaming queries for a collector's pause.** Six runs with different settings had maxima of 117 to 826 ms in no order. The cause
was one full collection on each node, of 70 to 150 ms, when class metadata first passed its threshold. Turning off class
unloading, to shorten remark pauses of 40 to 90 ms on one-core machines, had turned that concurrent cycle into a full one.

**A floor of 10 MB/s and the bare minimum as the base.** On one-core virtual machines the median commit takes twice the minimum
with no query running. The limits stayed at their floors, and a report had not finished after three minutes.

**Neither change protects sales from a bulk load.** With both, at 200 million tickets, the report keeps the p99 at 33 to 42 ms, but a
load of about 9 million tickets a second still takes it to 200 to 406 ms ([current figures](../docs/benchmarks.md#beside-sales)). Its chunks
pass through the same log and event loop as purchases, and their rate is not under the controller. The own gain of the mean,
of the common pause and of the thread priorities was not isolated.

## One-core machines

Eight one-core virtual machines with 4 GiB, links capped at 1 Gbit/s and disks at 200 MB/s; 40 million tickets on each, 470
purchases/s in all, which is the target's rate for each node. Their network is a tunnel that runs on the same core. At commit
b6bbd10, one run each:

| Work | Report | Purchase p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| Sales alone, four samples of 4 s | | 9.5 to 18 ms | 32 to 183 ms | 60 to 264 ms |
| Report, controller off | 16 and 14 s | 21 and 23 ms | 185 and 178 ms | 401 and 315 ms |
| Report, controller on with a 12 ms target | 26 and 32 s | 23 and 18 ms | 219 and 272 ms | 498 and 888 ms |

Throttling did not help, because queries used only about a tenth of the core. Sales and heartbeats alone used 45%, nearly all
of it for packets, and the host took a further 5 to 28% once the guest was busy. An idle node used 17%. That finding led to
bidirectional commit connections and to dropping the commit notice.

At commit e959127, with those changes, the mean as the signal, and TLS: sixteen such machines with the target's 78 million tickets
on each, 940 purchases/s and 1,875 terminals, one run each. Without sales the report takes 19 s warm and 35 s after a restart.

| Controller | Report | Purchase p50 | p99 | Maximum | Over 200 ms |
| --- | --- | --- | --- | --- | --- |
| On, the first report after the load | 76 s | 13 ms | 115 ms | 555 ms | 119 of 81,998 |
| Off, the second report after a restart | 47 s | 25 ms | 235 ms | 818 ms | 728 of 44,829 |
| No report, 4 s after 20 s of sales | | 17 ms | 85 ms | 231 ms | 1 of 3,786 |

The controller now holds purchases near their latency without a report, but that latency is itself far over the target on these
machines. The first row's cores were 35 to 48% idle with queries at 7 to 9%, so the report pays for delays that it did not cause.
[One-core nodes](one-core-nodes.md) continues this.

## The usual commit time

Warm reports under sales on 64 such machines, unverified, one run each unless two are given:

| Variant | Report |
| --- | --- |
| The fixed target | 32, 34 s |
| Rate floors of 400 MB/s | 29 s |
| Those, and no limit on CPU time | 19 s, with a p99 of up to 171 ms and a maximum of 541 ms |
| A CPU floor of 50%, in periods of 10 ms | 22 s |
| Commits are late only above twice their usual time without other work; with [larger chunks](exchange.md#chunk-size-on-one-core) | 25 s |

The last was chosen, because a higher floor would also apply to machines on which the fixed target works. Its gain without the larger chunks was not measured. The usual time is capped
at eight times the minimum, so that an overload does not become the norm.

## An idle reserve

With [direct reads](direct-reads.md), `EXPLAIN ANALYZE` showed that queries on 16 one-core machines were throttled for under a tenth of their
time. They waited for the CPU and for the slowest peer, and purchases still had a p99 of 70 ms against 24 with sales alone.

A real-time thread on eight of the machines found the cause. In 28 s of reports the busier ones were stopped 70 to 90 times, for 12 to 34 ms, and
every stop ended at the same phase of a 100 ms period: the host's CPU quota, which also pays for its disk and network work. Collections took 0 to 155 ms in all.

The variants alternated in slots of 20 s on one warm cluster with 940 purchases/s. Each row lists its reports.

| Variant | Report, s | Purchase p99, ms |
| --- | --- | --- |
| No further limit | 12.1, 9.7, 12.7 | 69, 79, 78 |
| Queries run for at most 70% of the time | 12.7, 16.4 | 76, 66 |
| 50% | 13.5, 13.4 | 67, 84 |
| The exchange is limited to 15 MB/s | 12.9, 17.9 | 75, 86 |
| That and 70% | 14.5, 13.9 | 68, 71 |
| Queries, reads and the exchange pause until 20% of the machine is idle | 17.7, 19.4 | 49, 47 |
| 30% | 16.2, 20.8 | 40, 41 |
| 40% | 24.0 | 41 |

A duty cycle had worked in a probe whose background work sent nothing. Here the network tunnel and the compiler fill its pauses, so only measured
idle time helps. It costs more report time than the stolen time that it replaces, because Linux counts idle time in steps of 10 ms and the slowest
machine decides. The reserve therefore follows the stolen time, has an upper limit, and applies only beside short transactions.

## What the reserve delays

At first the reserve paused every message of the exchange, so each credit, each request to steal a slice and each end of a stream waited for the busiest machine's
idle time. The variants below alternated on one warm cluster of 16 one-core machines under sales, mostly once each.

| Variant | Result |
| --- | --- |
| **Messages under 8 kB skip the pause** | The report fell from 31 to 20 s, in one pair that also had a floor on the chunk size. |
| **The reserve ends at 20% instead of 30%** | Kept with the next row, which recovers the latency. |
| **The exchange's threads run at a lower priority** | The p99 fell from 40 to 31 ms at a nice value of 10. They run at 5. |
| Chunks of at least 56 or 120 kB | No gain alone. |
| No feedback from commit times, or a target delay of 3 ms | No gain. |
| A reserve proportional to the stolen time | No gain. |
| The exchange is limited to 5 or 8 MB/s | No gain. |
| The optimizing compiler at a nice value of 19 | No gain. |
| A node's speed, which divides the hash partitions, is squared or includes its throttled time | No gain. |
