# Stragglers

## Problem

On 64 one-core virtual machines under sales, a few hosts ran two to four times slower than the rest, and had about 5% of their core left
for queries while the median node was 40% idle. Tasks run in lockstep, so the report took over 100 s.

## Roofline

Every slice has two readers. If an isolated node leaves a query, its 16 slices can shift along the ring so that 16 other nodes get one more
each: 6% more time. Two adjacent slow nodes must still read their shared fragment.

## Options

| Option | Assessment |
| --- | --- |
| Steal morsels during a scan | The owner of a slice also receives its hash partition, and co-located joins rely on that. Not built. |
| Run every slice on both copies | Twice the work, on cores that sales need. Not built. |
| Weigh nodes by earlier queries | Built first, as `StragglerDetector`. It costs no message, because task summaries already reach the gateway. |
| Watch a running query, and run it again without the node | Built second, as `LagDetector`. It reuses the progress reports of the console and the rerun after a failure. |

The signal is elapsed busy time. CPU time would miss a node that is starved or paced, and a virtual thread has none to read.

## Results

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

## What failed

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

## On one-core machines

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

On 64 machines the first policy gained nothing warm (27 to 40 s, against 25 to 34 s without it), and the one cold pair was 76 against 67 s. The final policy has not been compared with none.
It stays on, since one or two machines in a hundred lose a third to half of their time to their host.
