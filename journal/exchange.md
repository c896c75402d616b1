# Exchange: trees, credit and incast

## Problem

The first exchange had the gateway send every plan twice (prepare, then start), add up every size, and receive every result
page. Every repartition ended with N messages from each node, and a page was encoded even for the node itself. A driver's
pages had at least 8 KiB for each destination, so its buffers grew with N. Incast had never been measured.

## Roofline

A link of R bit/s carries 0.956 R of TCP payload at an MTU of 1,500 bytes. In all-to-all traffic every link is busy in both
directions, so acknowledgements, offers and grants take about another tenth at chunks of 12 KiB. At 24 Mbit/s that is
2.87 MB/s for one flow and about 2.6 MB/s for all-to-all.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| Starting without a prepare round | Buffer messages of unknown queries, with expiry; or send off the tree only once all nodes are known to run | The second. Any combined value proves it, so only a query whose first step is a repartition pays a round. The first needs timers, and can miss a connection that broke before the task existed. |
| Ending a repartition | An end message to each node; or row counts added along the tree | The counts: 17 messages in place of 1,000. A lost chunk then looks like a late one, so the wait for it has a 30 s limit. |
| Large broadcasts | Down the tree; a two-level grid; each node sends its share to all | The last, which is optimal when shares are even. The tree makes inner nodes send 16 copies. Uneven shares are scattered first. |
| Who takes the next step of a sum | The task's thread; or whichever thread brings the last input | The second, so no hop waits for a driver to yield. |
| The remedy's off switch | No flow control; or a window for each sender | The window, as in most engines. Without any, a setting could exhaust a node's memory. |

## Incast on separate machines

32 one-core virtual machines, MTU 1,500, TLS, BBR, links capped at 24 Mbit/s each way, 12 MB from each node. Packets pass
through a tunnel that uses the node's core, which was 87% busy at the median during all-to-all. One run each.

| Version | Credit | All to one, MB/s (retransmits) | All to all, MB/s (retransmits) |
| --- | --- | --- | --- |
| A window for each sender | | 0.93 (2,494) | Failed: two nodes lost contact |
| Receiver's budget only | 1 MiB | 2.68 (2,534) | 0.83 (48,188) |
| | 512 KiB | 2.62 (2,206) | 1.84 (20,110) |
| | 256 KiB | 2.58 (604) | 1.76 (6,603) |
| | 128 KiB | 2.72 (9) | 1.76 (2,291) |
| And at most 16 open offers | 1 MiB | 2.59 (2,032) | 1.63 (32,727) |
| | 512 KiB | | 1.81 (12,122) |
| | 203 KiB | | 1.64 (824), 1.78 (869) |
| The same, offers not limited | 207 KiB | | 1.77 (3,947) |

One flow gave 2.69 MB/s. A receiver's budget alone cures all-to-one. In all-to-all, many receivers grant to the same sender
and overflow its own link. The limit on offers cuts retransmits by a factor of four and doubles the rate when the budget is too
large, but it does not raise the best rate. With new connections and 1 MiB, a first run of that version did not finish in the
45 s that we waited.

## What failed

The target of 85% of one flow is missed in all-to-all. Tried on the same machines, all within noise of 65%:

| Attempt | Result |
| --- | --- |
| 4, 8 or 16 grants, with 4, 8, 16 or unlimited offers, at about 130 KiB; 4.7 MB a node | 3.2 to 3.9 s; one flow would take 1.75 s |
| Links of 8 Mbit/s, to take the processor out of it; 2.4 MB a node | 4.1 to 5.0 s against 2.6 s, even with 161 retransmits in all |
| 64 KiB of credit, so chunks of 4 KiB, at 24 Mbit/s | 0.79 MB/s: too many packets for the core |

The likely cause, by reasoning and not by measurement: a grant waits behind data in two queues, so only half of the credit is
data at any time, and eight chunks over two queues leave a link idle now and then. More chunks would need a port buffer of more
than the 45 to 130 packets that these links seem to have. A budget that follows the measured delay was not built at first, because on a
busy core the delay comes from the processor and would shrink the budget for nothing.

On 16 local nodes with links of 100 Mbit/s and eight cores, the just-started JVMs could not fill the links at all (2.4 MB/s each).

The processor time and the latency that the tree, the unencoded local pages and the missing prepare round save have not been
measured by themselves.

## An adaptive budget

The default of 1 MiB needed tuning by hand on slow links. All runs below use `bench exchange` on 6 cores of a 32-core machine
whose load average was 40 to 250, with BBR and port queues of 128 KiB. `exchange_credit = 1MB` is the old default. Figures are
all-to-all MB/s for each receiver, with retransmits in brackets.

The old code reproduces the problem on 16 nodes at 8 Mbit/s, where one flow gives 0.82. One run each: 0.75 (13) at 64 KiB,
0.79 (3) at 128 KiB, 0.78 (32) at 192 KiB, 0.23 (3,396) at 1 MiB, and lost contact with a window for each sender.

| Question | Choice | Reason |
| --- | --- | --- |
| Signal | The median, over 16 chunks, of the delay from grant to arrival | One paused sender does not move it. Retransmits are visible only to the sender. |
| Base delay | A minimum for each sender | One for the node would count a distant sender's round trip as queueing. |
| Step | To the size that Little's law gives for the target delay, at most twofold | Three rounds reach 1 MiB. A small exchange grows the budget only as far as the rate that it has shown. |
| Busy processors | Shrink only if most chunks are late, and never below a minimum | The budget shrinks only while chunks arrive at under 130 MB/s. |
| Page size | From the average budget in recent grants | Pages are encoded before their grant, and a broadcast's page has many receivers. |

These were chosen by reasoning. The minimum and the target were measured, in three timed runs that alternate with the fixed budgets:

| Links | Minimum, target | Adaptive | Fixed, in the same run |
| --- | --- | --- | --- |
| 16 nodes, 8 Mbit/s | 64 KiB, 25 ms; no warm-up | Median 0.53 (500), worst 0.42 | 1 MiB: median 0.63 (1,573), worst 0.28 |
| | 64 KiB, 25 ms | 0.74, 0.76, 0.72 (0 to 5) | 64 KiB: 0.77, 0.76, 0.78; 128 KiB: 0.79, 0.80, 0.79 |
| | 128 KiB, 25 ms | 0.76, 0.77, 0.75 (24 to 32) | 1 MiB: 0.37, 0.38, 0.37 (2,626 to 2,931) |
| | **128 KiB, 8 ms** | 0.75, 0.73, 0.77 (19 to 41) | 1 MiB: 0.23, 0.54, 0.38 (2,576 to 4,002) |
| 8 nodes, 100 Mbit/s | 128 KiB, 25 ms | 6.25, 9.46, 7.89 (1,345 to 1,891) | 1 MiB: 9.20, 9.80, 9.59; 128 KiB: 9.65, 10.48, 10.66 (1 to 13) |
| | **128 KiB, 8 ms** | 8.42, 9.50, 10.04 (2 to 26) | 1 MiB: 9.44, 9.61, 9.12 (3,131 to 4,013) |
| 4 nodes, loopback; median of 21 | 128 KiB, 25 ms | 387 | 1 MiB: 371 |
| | **128 KiB, 8 ms** | 265 | 1 MiB: 256 |
| 12 nodes, loopback; median of 15 | **128 KiB, 8 ms** | 74 | 1 MiB: 75 |

- The first row showed no gain. It included the first query on new connections, the load average reached 250, and a window for
  each sender ran in the same rotation and broke connections just before an adaptive run. We did not separate these causes. The
  benchmark now runs that variant last.
- A target of 25 ms, meant to stay above scheduling delays, was a wrong guess. At 100 Mbit/s the port holds only 10 ms, so the
  budget grew into loss, and was slower than 1 MiB. The feared cost of 8 ms on busy cores did not appear, even with two nodes to a core.
- At 8 Mbit/s a log of one node showed the budget at its minimum throughout. So the gain on slow links comes from the minimum, and
  the control law's part is to leave it on fast ones. 128 KiB beat 64 KiB here, and on the separate machines above.
- The first all-to-all on new connections now finishes, but at 0.56 and 0.60 (560 and 424).
- A fresh node encodes its first send buffer in chunks of 8 KiB. That cost was not separated from compilation: the first
  loopback query, which was always adaptive, gave 149 MB/s for one flow, and the second adaptive one 516.

Not measured: the adaptive budget on separate machines, on 64 nodes, on links of 1 Gbit/s, with narrow rows, or with concurrent
queries. Shrinking after a single late chunk was not built, because a collector pause looks the same.

## 4 to 16 nodes

These runs predate chunks that follow the link's rate.

```sh
bin/switched-cluster 16 8 128 256m bench exchange --megabytes 3 --repeats 3 --warm-ups 1 --set statement_timeout=40s
bin/switched-cluster 8 100 128 512m bench exchange --megabytes 20 --repeats 3 --warm-ups 1 --set statement_timeout=20s
bin/lepanto bench exchange --nodes 4 --memory 2g --megabytes 150 --repeats 21 --warm-ups 5
bin/lepanto bench exchange --nodes 12 --memory 768m --megabytes 40 --repeats 15 --warm-ups 5
```

Rows have 512 bytes. Goodput is MB/s for each receiver over the whole query. The roofline is the link: 0.96 MB/s at 8 Mbit/s,
2.87 at 24 and 12.0 at 100, and about a tenth less when it also carries the acknowledgements of the other direction.

These local nodes share 6 cores of a busy 32-core machine, and skip their warm-up (`-Dlepanto.warmUpMillis=0` and
`-Dlepanto.queryWarmUpMillis=0`). Switch ports queue 128 KiB. The adaptive and the fixed budget alternate. Each cell has the median
goodput, the worst, and the retransmits of the median run.

| Nodes and links | Traffic | Adaptive, the default | Of the best single flow | Fixed 1 MiB | A window for each sender |
| --- | --- | --- | --- | --- | --- |
| 16, 8 Mbit/s | One flow | 0.85 (0.84), 0 | 98% | 0.86 (0.86), 12 | |
| | All to one | 0.85 (0.64), 100 | 98% | 0.87 (0.71), 1,078 | 0.68 (0.61), 866 |
| | All to all | 0.75 (0.73), 19 | 86% | 0.38 (0.23), 2,576 | Fails: nodes are declared down |
| | All to all, the first on new connections | 0.60, 424 | 70% | | |
| 8, 100 Mbit/s | One flow | 11.1 (11.1), 0 | 97% | 11.5 (11.2), 0 | |
| | All to one | 11.1 (11.0), 674 | 97% | 11.4 (10.7), 1,790 | 10.9 (8.7), 1,755 |
| | All to all | 9.5 (8.4), 14 | 83% | 9.4 (9.1), 3,131 | 9.7 (9.2), 5,092 |
| 4, loopback | All to all | 265 (192) | | 256 (195) | 235 (192) |
| 12, loopback | All to all | 74 (61) | | 75 (63) | 91 (71) |

## 64 nodes

With the adaptive budget, chunks of 2 ms and one connection for both directions, all-to-all on 64 local nodes at 8 Mbit/s reaches 0.69 MB/s,
which is 77% of one flow. Fixed budgets had given 74% and 53%. We sampled the switch ports every half second during single runs with 6 MB a
node, on shared cores of a busy machine, while the remainder of every stream was still relayed:

| Setting | Time | Port use in the middle of the run | Bytes through a port | Packets dropped by the switch |
| --- | --- | --- | --- | --- |
| Adaptive, two runs | 9.6 and 9.8 s | 71 to 91% | 6.6 MB | 25 and 6 |
| Adaptive, `relay_fan_out = 64` | 8.2 s | 86 to 92% | 6.4 MB | 9 |
| 96 KiB | 11.0 s | 61 to 79% | 6.8 MB | 0 |
| 64 KiB | 9.9 s | 46 to 96% | 6.9 MB | 0 |

The switch drops almost nothing, so the 1,100 to 2,900 retransmits of a run are not incast. The time goes to ports that are idle for a tenth
to a fifth of the transfer, and to about a second of start and end. The run without the grid reached 82%, so two hops may cost something on
slow links; one run cannot show it.

A first benchmark run gave only 47%. The only setting that differed was straggler avoidance, which we suspect of having made the shares uneven. The benchmark now switches it off.

## Chunk size on one core

A packet capture on 64 one-core machines showed that a chunk was a single page of 33 KB, and cost 4.8 packets each way. These are the report's five queries with the most exchange, under sales,
in two series with one run each:

| Variant | Time |
| --- | --- |
| Adaptive chunks of up to 64 KiB | 18.4 s |
| Fixed at 64 KiB | 14.7 s |
| The same, with more bytes that need no credit | 15.9 s |
| Fixed at 256 KiB, with a budget of 512 KiB | 13.3 s |
| Fixed at 256 KiB, with more bytes that need no credit | 11.8 s |
| Second series: adaptive up to 256 KiB | 18.4 s |
| The same, with a sender's open offers limited to one budget of bytes (chosen) | 13.5 s |
| That limit, and at least 128 or 250 KiB | 14.6 s; 15.0 s, with a purchase of 623 ms |
| Twice that limit, and at least 128 KiB | 19.3 s |

Fixed large chunks would bring incast back on slow links. With the chosen variant the mean chunk is 60 to 75 KB. It did not help all-to-all traffic on 256 machines without sales:
8.4 MB/s, against 9.4 before on other machines. Incast did not return: on 16 local nodes with links of 24 Mbit/s, all-to-all reached 84% of one flow with 6 retransmits,
against 74% and 11,060 with a window for each sender.

Fewer chunks also made more streams short enough for the grid. A test then showed that a node holds the relayed remainders of its whole row at once, outside its budget. Their size is now limited to fit.
