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

## What was found

| Cause | Change | Effect |
| --- | --- | --- |
| Each node had one full collection of 72 to 124 ms when metaspace first grew past its threshold. A failure loads classes, so they came together, and each caused another failover. | `-XX:MetaspaceSize=512m` | The maximum of a pause's rejoin was 257 and 540 ms before, and 53 and 212 ms after. |
| The first broken connection sent the load generator's sockets, scheduler and driver back to the interpreter, for all terminals at once. | No uncommon traps in the generator | A kill's maximum was 451 ms without and 286 ms with. Generating data takes about 15% more CPU. |
| With a 50 ms delay, 30 to 45% of all purchases were hedged during the backlog, nearly all onto the overloaded node. | 80 ms | With a kill, 286 ms at 50 and 186 ms at 100. With a pause, 142 ms at 50 and 213 ms at 100. The value between them was chosen without a run of its own. |
| A query waited 420 ms for a paused node. | It leaves once the node is deposed and misses a probe. | Not measured alone. |
| A hedged purchase waited up to 80 ms more for the prepared attempt of its paused gateway. | The primary probes that gateway before anyone waits. | Not measured alone. |
| The node that took over a primary also became the temporary backup of the fragment before it. | The next node does. | Not measured alone. |
| Waiting requests polled every 5 ms, and terminals logged in again during the failover. | They wake on a new placement; logins wait 0.5 s. | Not measured alone. |

## Result

With everything, including the other work on the cost of a purchase, eight pauses had maxima of 135 to 280 ms and eight kills 162 to 549 ms
([table](../docs/benchmarks.md#with-a-failure)). The limit is still missed in ten of the sixteen.

## What failed, or was not built

- **No uncommon traps in the nodes** too: a kill's maximum rose from 186 to 975 ms. The slower code costs more than the deoptimizations.
- **A wrong guess:** that a kill is cheaper than a pause. The kernel frees the heap before it closes the sockets, so the heartbeat timeout
  came first in nearly every trace, and the closing connections then add work on every node and terminal.
- **A lower timeout.** Ordinary collector pauses reach 30 ms, and a needless failover under load costs more than the 20 ms that it would save.
- **Hedging only when the gateway is silent** would remove the extra load entirely. It needs a sign of life from the gateway during a
  request, which drivers do not expose. This is the next thing to try.
- Traces on a machine with a load average over 100 showed maxima of 500 ms at 2,000 purchases/s, and were useless for anything but causes.
