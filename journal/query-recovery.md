# What a query repeats after a failure

## Problem

A failure aborts every task of a query, and the gateway runs the statement again. Cutting off one of 16 one-core machines took draw night from 40 to 64 s.
The target is 1.25 times the healthy time.

## Roofline

The lost node's fragment has one other reader, which must scan all of it. That takes as long as the stage took on all nodes in parallel, and longer from a cold copy.
Retained leaf output therefore saves the other nodes' CPU time, but little elapsed time. No scheme saves more than the failed attempt had run: in a report of ten
statements, about 2 s of 22 on average.

## Options

Commit 5c787bb5, "Try repeated slices and retained output", has the two alternatives as values of `straggler_avoidance`.

| Option | What was built |
| --- | --- |
| Rerun the statement | All of it. |
| Retain leaf output (`keep_leaf`) | Each round of slices also copies its rows to a buffer that outlives an aborted attempt. The rerun leaves slices on their first readers and replays the buffers. It does not check that the broadcast inputs of both attempts are equal, which a `LIMIT` below a join could violate. |
| Retain all senders' output (`keep_all`) | That, and a copy of every other repartition's input. Their replay was **not built**: it needs the lineage of each partition, and the first attempt's choices of join strategy, hot keys and pruned groups. So only its healthy cost is known. |

## Measurements

16 one-core machines, 78 million tickets each, 940 purchases/s, warm. The options alternated on one cluster.

| | Healthy report, s | `frequent_winners` (3 to 4 s), with a node paused after 2 s |
| --- | --- | --- |
| Rerun | 19.6, 23.3 | 10.4 s |
| Retain leaf output | 25.1, 24.9, 22.0 | 8.0 s; 186 of 256 slices replayed |
| Retain all output | 22.7, 23.0, 22.8 | |

The last column is one pair. The rerun went first, so it also warmed the backup copy for the other. Five more pairs were invalid, because the paused node had not rejoined before the next pause.

One cold night with a node paused for good took 64 s. Healthy nights on those machines took 31 s before it and 45 s after it, and its settlement, which preceded the fault, already took 1.8 times as long
as in the first. So the ratio is between 1.4 and 2.1, and **the target is missed**. Every statement after the fault was slow, as was a second report (32 s). The successor of the lost node was then
primary of two fragments and the only reader of one, and had the least idle time.

## Decision

The rerun stays. Retention gained at most 2.4 s once for each failure. Its cost in time is within the noise, but every healthy query would hold a copy of its scans' output, without a bound.
Most of the loss is in the statements that follow the failure, which no retention helps.
