# Draw night on one-core machines

## Problem

The target is 256 machines with one core each. On 16 of them the first draw night took 80 s, and sales alone had a p99 of 85 ms.
On 64 it did not finish at all.

All figures are from virtual machines with one core and 4 GiB, disks capped at 200 MB/s, links at 1 Gbit/s, TLS, 78 million tickets
and 59 purchases/s for each node. Each is one run. The machines' speed differs by a factor of two, and changes within minutes.

## What these machines can do

| Probe, on idle machines | Median | p99 |
| --- | --- | --- |
| Round trip of 6 KB | 1.5 to 2.6 ms | 4 to 8 ms |
| 8 KB overwritten and synced | 0.4 to 0.9 ms | 1 to 6 ms |
| Lateness of a real-time thread, idle | 0.1 ms | 0.2 ms |
| The same while the core is full and the network busy | 0.1 ms | 24 to 27 ms |

- A purchase needs three round trips and a sync, so its floor is about 8 ms, and 14 ms at the p99. Four warm nodes with sales
  alone gave 9 to 10 ms and 20 to 25 ms. A p99 of 20 ms during a report is out of reach here.
- The network is a tunnel on the same core. One packet in and one out cost about 0.5 ms of it.
- The host counts its own work for a machine against that machine's core. A full core therefore stops for up to 30 ms at a time,
  which no priority inside the machine can prevent.
- Sales and heartbeats take 50 to 60% of the median core: 17% for the tunnel, 11% for the event loop, 7 to 11% for syncs, and
  the rest for interrupts. On the slowest tenth of the machines they take over 90%.

The report needs about 3 s of operator time on each node, and as much again for packets and reads. With 40% of a core that is
15 s if all nodes are equal, and over 100 s on a node that has 5% left. So the slowest node decides.

## Settings that did not help

Four clusters of four nodes, at the same time. The times are the first and the second report after a restart, with sales.

| Setting | Reports | Purchase p99 | Maximum |
| --- | --- | --- | --- |
| Defaults | 36, 16 s | 61, 64 ms | 111 ms |
| No throttle; queries, compiler and transport under `SCHED_IDLE` | 41, 31 s | 68, 127 ms | 393 ms |
| No throttle; the same threads at nice 10 | 74, 25 s | 102, 64 ms | 295 ms |
| No throttle, `SCHED_IDLE` and ZGC | 71, 44 s | 92, 75 ms | 312 ms |
| Only the quick compiler; sales alone | | 112 to 121 ms | 331 ms |

Without sales, all four took 12 to 14 s and then 9 to 11 s. The guess had been that thread priorities set the tail.

## What broke on 64 machines

| Symptom | Cause | Change |
| --- | --- | --- |
| With sales alone, one fragment was refused for 100 s although both its nodes were up. | A slow node missed its heartbeats. Every terminal that was refused then logged in to that node and its neighbour, which took their last CPU time. | Terminals try only home nodes that the refusal reports as down. |
| An idle node used 29% of its core. | It sent 217 heartbeats a second, and acknowledged as many. | Nearby nodes hear from it every 200 ms, distant ones 17 times a second in all, partners less often while the timeout is raised, and TCP acknowledges every second heartbeat. An idle node then used 17%, and its TCP segments fell from 2,100 to 1,100 a second. |
| The report had not ended after 3 minutes, with the median core 40% idle. | At the floor a query may run for 0.6 ms in every 4. A busy core woke the thread after that part had passed, so it ran one batch in each period. | The period starts when the thread resumes. Not measured alone. |
| The settlement took 59 s. | One machine lost a third of its time to its host, and failed over every 10 s. Each failover aborted the `INSERT`. | A node that keeps stalling stays out for up to 32 s, and the retry of a long transaction raises the timeout. With the first of these, the settlement took 18 s. |
| The neighbour of a dead node spent 6% of its core on the watchdog thread. | It opened a connection for every heartbeat. | Attempts back off to five a second. |
| Five minutes after each start, up to 73% of the core went to background threads. | The scrub read all files at full speed. | It is spread over half its interval. |
| Syncs took 11% of the core. | A growing log file makes each sync commit the file system's journal. | A slow log pre-fills its files: 7%. |
| `watched_purchases` took 46 s, and 3.5 s on the median node. | Tasks run in lockstep. | [Stragglers](stragglers.md) |
| `top_spenders` took 24 to 28 s, with the throttle off. | Each node shipped 110 MB. A fixed credit of 1 MiB gained only 15%. | [Pruning](top-n-aggregation.md) |

With everything above but the pruning, the retry's timeout and the rerun of a query without its stragglers, a verified night on 64
machines had a result time of 159 s, a p99 of 126 ms and a maximum of 1.7 s.

## 256 machines

The 256 fastest of 290 machines were chosen by a 20 s probe, because two or three of every hundred lose a quarter of their time to
their host. What broke:

| Symptom | Cause | Change |
| --- | --- | --- |
| Four processes' `GRANT` batches aborted each other for a minute. | Each locks the catalog on all 256 fragments, and a client's retry has a new priority. | The workload grants once. The engine was [changed later](contended-fan-out.md). |
| Terminals took two minutes to start. | One thread generated a draw to find its winners. | It uses all cores. |
| The cluster was rarely wholly in sync under sales. | There were 43 needless failovers in 3.5 minutes. | A run waits only for the node that it hit. |
| The result time was 175 s, with 4 s of query CPU time on the median node. | See below. | [See the next section.](#six-nights-on-256-machines) |

A query's busy time has a long tail, and its slowest node is another one each time: for `retailer_sales` the median was 0.56 s and
the maximum 7 s. A machine that is twice as slow for a while spends twice as much on its sales, and has nothing left. Reads from
the page cache or the disk were 35 to 50% of the queries' CPU time, since the cache is about 1 GB and holds each block twice
on these machines' loop devices.

Reports under full sales, one each and in this order, so later ones had warmer code. The higher floors are 50% of the time and
100 MB/s, set in a trial build.

| Floors | Slow nodes | Report |
| --- | --- | --- |
| Default | Every node that costs 1.6 times the median sheds slices; reruns | 162 s cold, then 126 s |
| Higher | The same, cold, after a settlement of 28 s | Stopped after 90 s |
| Higher | No shifting | 102 s |
| Higher | Only nodes that cost 4 times the median; no reruns; one node dead | 68 s |

Shifting from a third of the nodes made their neighbours read cold copies, and look slow in turn. The floors were left alone: their
own gain was not isolated, and they would change the figures of larger nodes.

## Six nights on 256 machines

That first night had a result time of 175 s, a second report of 126 s, a p99 of 95 ms and a maximum of 667 ms; the report took 37 s without sales. Since then,
nodes send [fewer packets](failure-detection.md#packets-and-wake-ups), [throttle only for delays that queries cause](admission-control.md#the-usual-commit-time) and
send [larger chunks](exchange.md#chunk-size-on-one-core). The data also moved off the loop devices, except on machines that lose power. The
result of all four together, on other machines, was 129 s. These machines were the fastest 272 of 300 in a short probe.

| Nodes | Commit | Fault | Seal | Result time | Second report | p50 | p99 | Maximum | Over 200 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 924ec20 | | 0.6 s | 42 s | 22 s | 15 ms | 65 ms | 186 ms | 0 of 39,991 |
| 16 | b59424b | | 0.8 s | 41 s | 21 s | 14 ms | 63 ms | 205 ms | 1 of 38,882 |
| 16 | b59424b | | 0.9 s | 41 s | 27 s | 12 ms | 61 ms | 210 ms | 2 of 38,929 |
| 64 | dba35eb | | 0.9 s | 79 s | 43 s | 13 ms | 132 ms | 930 ms | 1,398 of 299,466 |
| 64 | dba35eb | | 1.0 s | 67 s | 31 s | 14 ms | 71 ms | 536 ms | 41 of 253,276 |
| 256 | 924ec20 | | 1.9 s | 129 s | 119 s | 15 ms | 97 ms | 796 ms | 1,548 of 1,964,680 |
| 256 | b59424b | | 2.9 s | 107 s | 76 s | 17 ms | 166 ms | 1,069 ms | 8,546 of 1,644,919 |
| 256 | b59424b | | 2.1 s | 121 s | 58 s | 16 ms | 197 ms | 760 ms | 17,171 of 1,848,288 |
| 256 | b59424b | Power loss | | **Failed** with 08006 | | | | | |
| 256 | 2cb64bf | Power loss | 2.7 s | 92 s | 107 s | 16 ms | 203 ms | 1,073 ms | 15,020 of 1,424,107 |
| 256 | 2cb64bf | Power loss | 3.9 s | 127 s | 62 s | 17 ms | 133 ms | 629 ms | 3,595 of 1,970,593 |

What broke next:

| Symptom | Cause | Change, and its own gain |
| --- | --- | --- |
| The second report took 119 s, and the median node read about 0.5 GB from disk in it. | Some node always looked slow, and each exclusion moved slices onto cold copies. | [The eighth busiest node](stragglers.md#on-one-core-machines) is the reference: 107 and 121 s cold, 76 and 58 s warm. Not timed alternately. |
| A report failed with 08006, 3.5 minutes after a power loss elsewhere. | Three gateways in turn missed a probe of 300 ms, and the restarts of one query used up the 60 s for recovery. The client's own machine may have caused the misses: later it was losing 41% of its time to its host. | The probe's timeout grows with the run time, up to 3 s, and a query gets at least three retries. The next two nights never changed gateway. |
| With three pairs of adjacent nodes down, the median purchase went from 10 to 43 ms on one selling machine, and to 80 ms over all four. | Some 5,000 waiting terminals each retried about ten times a second, which is three times the normal load. | The delay follows the time for which a purchase has been refused: 21 ms on that machine, in one run without the first one's rebuilds and restarts. |
| A `count(*)` failed with 40001 while those pairs returned. | A write that was in doubt at its snapshot had since been resolved. | None. A retry succeeds. |

Samples of each node's CPU time show where the 107 s go. Sales take 45% of the median core, and the cold report adds 15 s of CPU time, against about 7 s on 16 nodes. We attribute the
difference to 255 streams for each exchange, larger broadcasts and reruns, but have not measured them apart. The median node ends each full scan in 6 to 10 s, and then waits as long again
for five to ten machines. If those are 1.7 times as slow, sales take 75% of their core, and 25 s of work in the rest takes 100 s. The goal of 20 s is below even the floor for equal machines, 27 s.

Choosing machines beforehand hardly works. The worst of 64 in a night, with a third of its time lost to its host, had ranked second in a probe of computing speed ten minutes earlier. A probe with packets and syncs found
that machine, but said little about the others.

## With work stealing

[Direct reads](direct-reads.md), [work stealing](stragglers.md#work-stealing), [relays](fan-out.md), [compression](exchange-cost.md) and [less compilation](compilation.md) ran together on 256 unselected machines.
Each row is one cold, verified night, in this order. The slow machines differed from night to night.

| Variant | Result time | p99 | Maximum | Over 200 ms |
| --- | --- | --- | --- | --- |
| An [idle reserve](admission-control.md#an-idle-reserve) of up to 30% (kept at first) | 75 s | 66 ms | 537 ms | 76 |
| Of up to 15%; one node alone took 12 s of this night | 80 s | 70 ms | 456 ms | 199 |
| 30%, and [overloaded nodes are excluded](stragglers.md#spare-cpu-and-excluded-nodes-removed) | 94 s | 60 ms | 389 ms | 165 |
| No reserve | 52 s | 87 ms | 449 ms | 365 |

The reserve trades report time for latency. It stays because purchases come first, and because two of three nights on 16 machines count with it. On 256 neither choice gives a night that counts.

Samples of each thread's CPU time, once a second on every node, show where the first night went:

- The median node ran queries for 6% of the time, its compilers for 4%, and was idle for 46%. The night cost it 11 s of CPU time, against 15 s before.
- The eight busiest nodes lost 5 to 11% of their time to their hosts, and were still idle for 15 to 30% of it. Nine of the 21 slow purchases that we traced were on their fragments.
- Slow machines are often adjacent, four in a row in the second night. A slice has only two readers, so stealing cannot get past such a run.
- Without sales and warm, `watched_purchases` took 2.9 s instead of 12, and `repeated_combinations` 3.8 s instead of 9 to 18.

On two-core machines, three nights had two to five purchases over 200 ms, none of them during the report. In the one that we traced, they were the last purchases of the run: the load
generator's two cores were already closing the other terminals' TLS connections. It now closes them after the last purchase.

## Whole log pages and a smaller reserve

These changes took the cold night from 32 to 19 s on one set of 16 machines. Another set then took 13 s, and 256 machines took 31 to 35 s instead of 75 to 87.

| Change | Effect by itself, on 16 machines |
| --- | --- |
| [The log writes whole pages](write-ahead-log.md) | The p99 beside a cold scan fell from 57 to 24 ms. |
| [Short messages skip the idle reserve](admission-control.md#what-the-reserve-delays) | The warm report fell from 31 to 20 s. |
| The exchange's threads have a lower priority | The p99 fell from 40 to 31 ms. |
| Terminals choose keys of their gateway's fragment | Sales took 28% of the core instead of 34%. Later a night took 13.8 s with it and 15.1 s without. |
| Machines with consecutive numbers are far apart in the ring; sales warm up for 60 s instead of 30 | Not measured alone. Both change the conditions, not the engine. |

What still separates 256 nodes from 16:

- The warm report under sales takes 23 to 24 s, against about 11 s on 64. The median core is 46% idle, so stages still wait for their slowest machines.
- Sales alone take 32% of the core and 621 packets a second, against 21% and 308. The tunnel's datagrams to every peer are the likely cause; we did not separate them.
- The traced purchases over 200 ms met a machine that ran four to five times slower for about 0.4 s. It still sent heartbeats, so nothing failed over.

Five of the 256 machines disappeared within an hour, for a reason that we could not see. One night therefore began with three missing, lost a fourth to a planned power loss and a fifth
during its sales. It took 34.2 s and was exact. A node's process held 3.3 of the 4 GiB after that night.

## What should be tried next

1. Let a purchase pass a primary or backup that is slow but alive, more cheaply than by a failover.
2. Cut the work that stealing cannot move: compilation, broadcast tables, shared filters and the merging of hash partitions.
3. Keep all senders' output, so that a failure repeats less. A power loss costs 16 nodes 5 to 6 s.
4. Throttle a node only for its own delays. A slow backup still throttles its primary.
