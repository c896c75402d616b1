# Scripted nights

## Problem

Three schemas were written as ordinary applications would write them, before any was tried. At only 50 transactions a second, on three cold nodes that
shared four cores of a busy machine, their p50 was 23, 66 and 79 ms alone, and up to 115 ms beside the report. Each purchase ran dataflows for its small joins,
and each dataflow took a snapshot of all nodes.

## Designs

| Design | Result |
| --- | --- |
| Cached plans for short dataflows | Not built. They would still take a snapshot and start a task on every node. |
| Nested loops in stages, in the keyed planner | Built. It replaced the special cases for indexes. In the steady state the raffle's sales run no dataflow. |
| Replicating or caching small tables automatically | Not built. A write to such a table would need every fragment, so two adjacent failures would stop unrelated sales. |
| Reading small tables as procedures on all fragments | Built for frequent statements only, because procedures lock whole ranges where a dataflow validates predicates. |

The fourth schema, `syndicates`, was written afterwards and needed no change.

## What the nights found

- The `UPDATE` that closes a draw waited for over five minutes, for one prepared scanner after another. It now keeps younger scanners out.
- A declined statement kept its locks while its dataflow ran.
- A rejected purchase counted as a query, which turned locking reads off for the next 272 purchases.
- A join that read all fragments and locked co-located rows kept only one fragment's rows. `RandomLookupTest` missed it, and now has that form.

## What remains

The [figures](../docs/benchmarks.md#other-schemas) miss a p99 of 20 ms. The raffle's profile on the event loops is flat: procedures take 17%, and most of the rest
sends and receives messages. A purchase is a chain of about 55 thread wake-ups in `pick-four`, and 120 in `raffle`. A wake-up of an idle virtual core costs
up to 0.2 ms on this machine, so the chain alone allows about the measured p50. These two attempts had one run each, on four cores:

| Attempt | p50 and p99 beside the report, ms | Why it was dropped |
| --- | --- | --- |
| No decision register for shared range locks, and `SCHED_IDLE` for long work | `pick-four` from 54, 159 to 51, 157; `raffle` from 98, 276 to 63, 174 | Locks in doubt would stop sales on other fragments, and an idle-class thread can delay a safepoint. |
| Slices of 100 µs for long work and the compiler; long work reads its CPU clock as often, so that the kernel preempts it | `pick-four` from 50, 150 to 47, 147; `raffle` from 51, 165 to 58, 160 | No gain, although it cut the p99 of a chain of 40 threads in C from 230 to 19 ms. |

Fewer hops are the next step. A gateway could cache a small table under a lease that bounds the commit timestamp, which needs neither locks nor the register.

## The raffle's tail latency

Without a report, the raffle's p99 was 100 ms on four cores and 94 ms on 16. A temporary patch wrote out the time of every statement, beside each second's
metrics, `schedstat` of the threads, safepoints and a probe of `fdatasync`. Four nodes of 2 GB, with 500,000 past purchases, shared four cores with the
generator, while tests used the machine's other cores. Each column is one run of sales alone, for 16 s (the first for 24 s). So trust the counts more than the times.
*New* nodes had a warm-up of 25 s, and the others had already run a night.

| | New nodes | Warm | Warm, half the rate | Small tables replicated, new nodes | The same, warm |
| --- | --- | --- | --- | --- | --- |
| Transactions a second | 400 | 400 | 200 | 400 | 400 |
| p50, p99, ms | 86, 895 | 30, 125 | 17, 47 | 15, 47 | 11, 41 |
| Dataflows, and plans compiled | 0 | 0 | 0 | 0 | 0 |
| Log records for each transaction | 8.9 | 8.6 | 8.5 | 4.3 | 4.3 |
| Event loops for each transaction: CPU, run-queue wait, ms | 4.9, 3.9 | 5.0, 3.1 | 8.5, 3.1 | 4.3, 1.9 | 4.1, 1.4 |
| JIT CPU time in the warm-up, and after it, s | 30, 4.4 | 8.4, 1.0 | 1.8, 0.2 | 28, 3.5 | 2.8, 1.6 |
| Longest safepoint, longest probe sync, ms | 16, 6 | 14, 19 | 14, 6 | 14, 5 | 10, 9 |
| Retries, committed purchases | 63, 7,388 | 17, 4,966 | 1, 2,477 | 16, 5,058 | 8, 5,026 |
| Contended purchases | 11% | 5.3% | 1.2% | 2.6% | 2.2% |
| The same among the slowest 1% | 26 of 75 | 31 of 50 | 7 of 25 | 19 of 51 | 22 of 51 |
| p99 of all purchases, and of uncontended ones, ms | 900, 895 | 136, 115 | 49, 47 | 49, 47 | 43, 40 |

A purchase is *contended* if it was retried, or sent its counter's `UPDATE` before the previous holder's `COMMIT` had returned.
Four earlier runs at 100 to 400 a second, at a load average above 100, had a p99 of 97 to 213 ms. These are the mean times in the second column, in ms:

| Purchases | `BEGIN` | Three reads of small tables | Supporter | Payment | Counter | Entries | `COMMIT` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All | 1.0 | 14 | 4.9 | 2.1 | 2.9 | 2.7 | 15 |
| The slowest 1% | 2.6 | 40 | 17 | 6.9 | 39 | 10 | 39 |

- **On four cores, the tail is mostly queueing for the event loops and their cores.** Slow purchases come in bursts, in which every statement takes about three times
  as long, even `BEGIN`. The reads of all fragments and their decision register double the log records, and replicating those tables cut the warm p99 from 125 to 41 ms.
- **The counter amplifies a burst, but does not cause it.** It adds a third of the slowest purchases' excess, and the uncontended ones have nearly the same p99.
  In the median, its holder needed 16 ms from the `UPDATE` to the end of `COMMIT`, and a waiter's `UPDATE` returned 8.5 ms later: a prepared participant keeps its
  locks until its commit record is applied.
- **New nodes compile throughout the warm-up.** That took more than one of the four cores, and left a backlog of about a second, which lasted into the measurement.
  With replicated tables the same compilation left none.
- Dataflows and replanning did not occur, and retries, which do not sleep, were under 1%. The lock handoffs of two earlier runs showed no peak at the 30 ms of a deferred commit record.

**The 94 ms on 16 cores remain unexplained**, because only four cores were available for the trace. The published 138 ms with replicated tables did not recur on the
quieter machine. Each was one run of 8 s, in which 32 transactions set the p99, so one stall of about 200 ms on the shared disk would suffice. That is a guess, and longer, repeated runs would test it.

The engine is unchanged. Releasing a prepared participant's locks when its commit record is appended was not tried: the waiter's answer would still have to wait for that record.
