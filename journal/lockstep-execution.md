# Distributed execution without a distributed plan

## Problem

Broadcast or repartition has to be chosen from the measured size of a join's filtered build side. That choice decides
how the join's output is distributed, and so which later joins and aggregations need an exchange at all.

## Options

| Option | Assessment |
| --- | --- |
| A static plan of stages, with the join strategy from statistics | Wrong when the statistics are, and a selective filter such as a bit count has none. Not built. |
| Static stages with an adaptive join | The output distribution is unknown when planning, so a later co-located join would repartition. Not built. |
| A coordinator that replans between stages | One more round of messages for each stage, and a second planner. Not built. |
| Every node walks the same logical plan and tracks distributions itself | Built. Decisions use sums that all nodes share, so exchanges pair up by sequence number. |

The first design let exchanges stream lazily into the next pipeline. On paper it deadlocks: a node whose build side is
empty skips its probe side, so the others wait for its credit while it waits for them in the next exchange. Exchanges
therefore run eagerly and in order, into a blocking operator or a spillable buffer. The cost is that a repartitioned probe
side is buffered. Only the last gather streams.

Drivers are virtual threads in blocking style, so no operator needs a state machine for partial output. They are stopped by
a flag, because an interrupt closes any `FileChannel` that the thread is reading.

## Measurements

8 local nodes with one killed, 10 million tickets, bytes from `EXPLAIN ANALYZE`, one run (the counts do not depend on timing).

| `watched_purchases` | Bytes exchanged |
| --- | --- |
| Repartition forced, no run-time filters | 20,498,917 |
| Repartition forced, with filters | 1,135,848 |
| Automatic: both small sides broadcast, with filters | 1,979,722 |

The automatic choice ships more than the forced one here. It judges the probe side by its scan (3.3 million rows) and does
not see that an earlier filter leaves 19,514, so it broadcasts 20,000 retailers. 

| Bytes read by a scan of `tickets`, one node dead | Busiest node | Survivors' mean | Excess |
| --- | --- | --- | --- |
| 8 nodes, slices shifted | 9,666,471 | 9,276,288 | 4.2% |
| 8 nodes, `SET load_spreading = off` | 16,272,134 | 9,276,930 | 75% |
| 32 nodes, slices shifted | 2,161,567 | 2,088,665 | 3.5% |
| 32 nodes, `SET load_spreading = off` | 4,050,991 | 2,088,794 | 94% |

A healthy node reads 8,127,417 bytes of 8 and 2,023,519 of 32, so without spreading the neighbour's load doubles.

## Later work

Trees and credit are in [exchange.md](exchange.md), the measured probe side in [join-distribution.md](join-distribution.md), and
hot keys in [skew.md](skew.md). A rerun after a failure still repeats the whole statement instead of only the lost slices.
