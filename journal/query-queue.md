# Queueing large queries

## Problem

Nothing limited how many queries ran at once. Twenty analysts divided a node's query memory twenty ways, and a small query
waited behind the drivers of all twenty at every step.

A query runs on all nodes in lockstep. If each node had its own first-come queue, two nodes could admit two queries in
opposite orders, and each would wait for the other at its next exchange.

## Options

| Option | Assessment |
| --- | --- |
| A limit on each gateway | No limit on the cluster: 256 gateways admit 256 times as many. Not built. |
| One node that grants slots | Needs a round trip for each query, leases, and its own failover. Small queries wait behind large ones, and an open cursor holds a slot. Not built. |
| Each node runs the oldest few, in an order that all nodes share | Built, as `QueryQueue`. It needs no message. |

The order is the query's start time on its gateway. A query runs once fewer than four *older* ones are active on the node.
Younger ones that are already running do not count, so the oldest query runs everywhere, which rules out deadlock. A query
joins the queue only after 256 batches, and stops counting after a second without a batch. Writes are exempt: one that waits
only meets more conflicts, and parallel COPY streams parse on different gateways.

## Result

Four nodes with 1 GiB each on 8 cores, 40 million tickets, and twenty `pgbench` clients that each run the report once.
Meanwhile one more client runs `SELECT count(*) FROM draws` 20 times a second; its latency includes its own backlog. Two
alternating runs at commit 900c3f5, on reserved cores of a busy machine:

| Queries at once | First, median and last analyst done | Small query, mean |
| --- | --- | --- |
| 4 | 7.5, 8.2, 8.8 s; 6.7, 7.7, 8.2 s | 373 ms; 130 ms |
| No limit | 5.9, 7.5, 8.0 s; 6.3, 7.8, 8.3 s | 1,898 ms; 543 ms |

The last analyst finishes at most 1.23 times as late as the first, against 1.34 without the queue. Throughput is the same
within the noise. Neither spilled at this size, so the gain in memory was not measured.

## Memory

On a saturated machine, one of twenty analysts failed with 53200 on heaps of 512 MiB. The failed query held only 25 of the budget's 205 MiB, so probably many
were running: a stall of one second makes the older ones look blocked. A trace on a less busy machine showed a second cause. Four queries with 11 drivers each
hold 106 MiB of vectors, which they allocate after their operators have taken the spillable memory.

These are 48 such queries, 24 at once, on three nodes of a busy machine. None failed in any variant, so the count of shortages stands for the risk.

| Variant | Shortages on each node | Time for 24 queries |
| --- | --- | --- |
| Four queries at once; three runs | 103 to 164 | 12 to 15 s |
| Queries wait earlier and longer while memory is low; three runs | 86 to 182 | 11 to 13 s |
| Two queries at once, from the budget for each driver; one run, with less other load | 47 to 67 | 8 to 9 s |
| **Both**; one run, beside the previous one | 14 to 29 | 6 to 8 s |
