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
