# Stragglers

## Problem

On 64 one-core virtual machines under sales, a few hosts ran two to four times slower than the rest, and had about 5% of their core left
for queries while the median node was 40% idle. Tasks run in lockstep, so the report took over 100 s.

## Roofline

Every slice has two readers. If an isolated node leaves a query, its 16 slices can shift along the ring so that 16 other nodes get one more
each: 6% more time. Two adjacent slow nodes must still read their shared fragment.

## Work stealing

Estimates from earlier queries [failed](#the-first-design-estimates-and-reruns), because slowness moves within seconds. [The manual](../docs/execution.md#slow-nodes) describes their replacement.

| Option | Assessment |
| --- | --- |
| The thief returns its rows to the owner | Keeps every distribution, but the slow node still handles all rows. Not built. |
| Only the probe side of a co-located join is stolen | The largest scan is often the build side. Not built. |
| A slice's co-located operators move with it, and its rows stay on the thief | Built. The rows lose their distribution, so a stage ends only where no operator above needs it. |
| Also repeat a late slice; the owner counts the attempt that finishes first | Built in 5c787bb5 as `straggler_avoidance = repeat`, and removed. |

16 one-core machines, 78 million tickets each, 940 purchases/s, warm. The variants alternated on one cluster.

| Variant | Report, s | Slices stolen in a report |
| --- | --- | --- |
| Off | 41.2, 35.1, 27.1 | |
| Stealing alone | 21.1, 24.0, 22.0 | 645 to 753 |
| Also, partitions follow the CPU time that runnable queries received | 19.6, 23.3 | 657, 735 |
| Also, late slices are repeated | 26.7, 22.1, 20.9 | 654 to 698; 6 to 21 repeated, of which 4 to 9 finished first |

Half an hour earlier the same machines were more even: 16.5, 19.3, 20.3 and 17.6 s with stealing, and 23.7, 23.0 and 18.4 s without.
A repeat can save at most one slice's time, and a stalled owner still holds up the next exchange. It also makes every round buffer its rows.

Three local nodes, each on one core of a shared machine, with 90 million tickets and no sales:

| Report, s | On | Off |
| --- | --- | --- |
| No slow node | 0.71, 0.66, 0.70, 0.77, 0.63 | 0.68, 0.63, 0.74, 0.57, 0.59 |
| One node paused for 20 ms of every 30 | 1.32, 1.38, 1.28 | 1.60, 1.60, 1.78 |
| No slow node; all nodes share three saturated cores | 0.99, 0.91, 0.98, 1.03, 0.94 | 0.79, 0.82, 0.85, 0.92, 0.82 |

So rounds cost about 5% of CPU time, and 15% of the report where moving work cannot help. Queries of 3 to 6 ms took 0 to 4% longer.

### When to steal

A simulation of one stage on a ring: speeds are log-normal, 7% of the nodes are three times slower, speeds change during the stage, each slice's time is noisy, and a stolen slice costs 1.5 times as much.
The time of a median node is 1.

| Policy | 16 nodes | 256 nodes | Slices stolen by a node |
| --- | --- | --- | --- |
| None | 2.39 | 4.28 | |
| Only after starting the last own slice | 1.70 | 2.34 | 1.7 |
| In every round, two slices at a time, by the owner's last three rounds | 1.59 | 2.24 | 4.5 |
| In every round, one slice, by the geometric mean of both nodes' last eight (chosen) | 1.53 | 2.23 | 3.1 |

The third ran first on the machines, and moved a third of all slices. No policy gets near 1 on 256 nodes, probably because some slow nodes are then adjacent.

### Mistakes

- The first version scanned a co-located build side twice, once for the join and once for its filter. Every answer was right, and the machines' noise hid it. `bytes read` on a local cluster showed it.
- A thief that took two slices before it had timed one made a stage slower than no stealing, if its backup copy was six times slower to read.

## Spare CPU and excluded nodes: removed

Stealing moves only scans. A node whose host steals time also holds an [idle reserve](admission-control.md#an-idle-reserve), and `EXPLAIN ANALYZE` showed the busiest nodes throttled for
half of their time. The signal for partitions misses that.
Commit 39fbaf15 measured *spare CPU* instead (idle time plus long work, less stolen time and the reserve), and left up to one node in eight out of read-only queries while it had under half the median.

Sixteen other one-core machines under the same load, warm, with the variants alternating every 22 s. Up to two nodes were excluded in each.

| Variant | Report, s | Purchase p99, ms |
| --- | --- | --- |
| Spare CPU includes the reserve; partitions move below 75% of the median | 16.4, 16.1, 16.6, 15.1, 14.5 | 32, 32, 32, 29, 28 |
| It excludes the reserve; partitions move below 90% | 17.3, 15.8, 16.6, 13.8 | 28, 27, 31, 27 |
| Also, the reserve is eight times the recent stolen share: in each window, 0.95 of itself plus 0.4 of that share | 14.6, 13.5, 13.2, 11.6 | 32, 29, 35, 32 |

Neither moving partitions nor excluding nodes has shown a gain in time on 16 machines: ten minutes earlier, with no node excluded, the report took 14.5 and 16.9 s. On 256 machines, one cold night took 94 s with the second variant
and 75 s without it. It excluded 23 to 30 nodes, whose neighbours became the stragglers: they are then the only readers of a fragment, and slow machines were often adjacent. The commit was reverted as a whole; its signal was not measured without the exclusion.

The last row is a sixth faster, for 4 ms of p99. The reserve of the other rows reaches its limit on any node that loses 1% of its time, because one 10 ms tick is a tenth of a window.
A proportional reserve accepts about 2% of stolen time for good, and its effect on the slowest purchases of a large cluster is unknown, so it was not adopted.

## The first design: estimates and reruns

It is in a870af9, and has been removed.

### Options

| Option | Assessment |
| --- | --- |
| Steal morsels during a scan | The owner of a slice also receives its hash partition, and co-located joins rely on that. Not built at first. |
| Run every slice on both copies | Twice the work, on cores that sales need. Not built. |
| Weigh nodes by earlier queries | Built first, as `StragglerDetector`. It costs no message, because task summaries already reach the gateway. |
| Watch a running query, and run it again without the node | Built second, as `LagDetector`. It reuses the progress reports of the console and the rerun after a failure. |

The signal is elapsed busy time. CPU time would miss a node that is starved or paced, and a virtual thread has none to read.

### Results

Eight local nodes with 900 MB, 100 million tickets, no sales. A script stops and continues one node's process to make it slow.

| Estimates alone; each node on its own core; node 5 stopped for 8 ms of every 10 | Three alternating reports, s |
| --- | --- |
| No slow node, `straggler_avoidance = off` | 1.5, 1.3, 1.2 |
| The same, on | 1.3, 1.6, 3.3 |
| Slow node, off | 2.8, 3.7, 3.0 |
| Slow node, on | 2.0, 1.6, 1.8 |

| The rerun; shared cores; one node stopped for 40 ms of every 42; one run each | No slow node | Off | On, first query | On, next query |
| --- | --- | --- | --- | --- |
| A large grouping | 0.25 s | 5.4 s | 0.74 s | 0.40 s |
| A scan of all history | 0.33 s | 2.1 s | 2.2 s | |

### What failed

- The 3.3 s above is a false alarm. One disturbed query excluded a healthy node, which then had no slices and so was not measured again; it
  was still excluded in the last row. One query now raises an estimate at most 2.5 times, which leaves the node six slices. The table
  precedes that change.
- Estimates alone were not enough on the virtual machines. In one query the median node was done after 3.5 s, and a node that earlier
  queries had not flagged took over 20 s, because a host's speed changes within seconds. That led to the rerun.
- On 256 machines under sales the remedy did harm. Busy times were heavy-tailed, with a median of 0.56 s and a maximum of 7 s, and a different
  node was slowest in each query. The detector flagged about 90 nodes. A scan of one column took 31 s with it and 17 s without; the report took
  126 s, against 102 s without it and with higher floors of admission control. It now acts only on the costliest node in 32. That limit has
  not been measured, and it does not help where slowness moves faster than a query runs. A variant that acted only on costs of 4 or more,
  without reruns, gave 68 s in one later run, whose compiled code was warmer.
- A rerun gains nothing if the slow node was about to finish, as in the last row. It waits until the lag exceeds what a rerun costs.
- A busy loop at a lower priority, meant to slow one node, had no visible effect. We did not find out why.

A slow gateway keeps one slice and the root of the tree. A write waits for its slowest primary.

### On one-core machines

Draw night under sales. The rows of one size ran in this order on the same machines, whose speed drifts, so small differences mean nothing.

| Nodes | Policy | Result time, s | Second report, s |
| --- | --- | --- | --- |
| 16 | One slow node in 32; estimates halve in two minutes | 30; with a dead node 40 | 12; with a dead node 40 |
| 16 | Nodes that have delayed a query are excluded besides that one | 40, 35, 39 | 27, 25, 29 |
| 16 | Also, estimates halve in eight minutes, and slow nodes under four positions apart keep a share | 35, 44, 58 | 22, 15, 33 |
| 256 | The same | 129 | 119 |
| 256 | Also, the reference is the eighth busiest node instead of the median | 107, 121 | 76, 58 |

Only the last change shows a gain in time. The others rest on traces of each node's disk reads:

- In the second report of 40 s, a node that had been excluded came back and read cold data for 22 s, with no rerun. Most likely another slow node had taken the only place.
- In the second row, excluded nodes returned after about 40 s, in the middle of the second report and with cold caches. Once, two of them were two positions apart, and the node between read twice its share.
- The 58 s ran just after 70 more machines had been started.

On 64 machines the first policy gained nothing warm (27 to 40 s, against 25 to 34 s without it), and the one cold pair was 76 against 67 s. The final policy was never compared with none.
It stayed on, since one or two machines in a hundred lose a third to half of their time to their host.
