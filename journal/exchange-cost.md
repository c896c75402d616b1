# What an exchange costs on one core

## Problem

On one-core virtual machines, `repeated_combinations` needed 0.4 s of operator time on each node and took 4 to 7 s beside sales. It sent 25 MB
from each node, through a tunnel on the same core. The suspects were bytes, credit messages, acknowledgements, small chunks and retransmissions.

## The causes, apart

64 such machines without sales, with TLS and an MTU of 60,000. Variants ran one after the other in slots of 12 s on one warm cluster, four queries each. The counts are those of
one node for one query, less its idle rate. The query is an all-to-all of 12.6 MB from each node, in rows of 512 bytes.

| Variant | Times, ms | Packets sent | Transport, tunnel and interrupts, ms |
| --- | --- | --- | --- |
| Unchanged | 775, 819, 888, 976 | 780 | 240 |
| Acknowledge each chunk at once, and keep other acknowledgements delayed | 915, 1,015, 1,103, 1,192 | 900 | 270 |
| A grant carries the offer for the opposite direction | 745, 772, 870, 894 | 720 | 230 |
| Both, and chunks of half the budget | 718, 792, 948, 1,040 | 690 | 240 |
| Both, and three times the open offers | 939, 953, 973, 1,040 | 940 | 280 |
| Both, and a target delay of 30 ms | 692, 800, 821, 1,166 | 720 | 200 |
| Both, and receive buffers of 1 MiB | 810, 864, 875, 940 | 730 | 230 |

**None of them was kept.** We had expected four packets for each chunk to be half the cost, from the 0.5 ms that a packet costs an idle machine.
But at this size the bytes decide, since the tunnel cuts each chunk into packets of 1,400 bytes. With the 90 to 440 ms that the host took, a megabyte
out and one in cost about 40 ms. Retransmissions were about 1.5% of the packets. TLS record sizes and slow start were not varied.

So the roofline of an all-to-all is about 25 MB/s on a typical machine, half of one flow, because the same core sends and receives. The query
waits for the slowest machine, and reached 15 MB/s. With 50 MB from each node, `bench exchange` gave 18.5 MB/s (the worst of three runs: 17.7). That is 67% of that run's
single flow, but that flow was slow, at 27 MB/s, and all to one gave 70. It is 41% of the 45 MB/s measured on other machines.

Incast did not return: on 12 local nodes with links of 24 Mbit/s, all-to-all reached 86% of one flow, with 2 retransmissions.

## Compression

At 40 ns a byte, almost any coding pays. The rows of a page have no order, which is worth log2(4,096) − 1.4 bits each.

| Option | Verdict |
| --- | --- |
| LZ4 or Zstandard on the page | Not built: hashed keys have no repeats, and byte-wise coding cannot use their order. |
| A full sort, and coded differences | Several passes. One counting sort on the top twelve bits gives the same size for evenly spread keys. |
| A dictionary for each stream | A node sees most keys once. |
| A filter before shipping | Already done where it removes rows. Here nearly every row has a match. |
| Ranks for sparse bit masks | Kept: six bits among 49 take 24 bits, and the ranks are evenly spread, which the sort needs. |

| `repeated_combinations`, same cluster | Plain | Compressed |
| --- | --- | --- |
| Sent by a node | 25.7 MB | 10.2 MB |
| Packets | 1,800 | 970 |
| Transport, tunnel, interrupts and host | 950 ms | 370 ms |
| Query threads | 440 ms | 630 ms |
| Time without sales | 2.3 to 2.5 s | 1.8 to 2.5 s in 20 runs; median 2.1 s |

A key and its count now take 15 bits instead of 64. Coding and decoding cost about 55 ns a row on these machines, which is more than a fast link
saves, so it ends above a budget of 768 KiB. That threshold is arithmetic. On three local nodes, a repartition of 12 million narrow rows took as long with the adaptive budget as with compression off.

## Relayed remainders

By these costs, forwarding 16 KiB costs as much as a chunk's own messages, so the limit for relaying fell from 32 KiB to that. A second hop's bytes without credit had been
divided among all nodes, although only a column sends. Neither change was timed by itself.

## What remains

The ten queries now send about 26 MB from each of 64 nodes, or one second of a core. Fully warm they took 12 s beside sales, but 53 s in the cold night before
on the same cluster. There the median node was 45% idle, while one node had 3% of idle time and gave 20% to its compilers, 17% to its host and 6% to queries. So the exchange was
no longer the largest cost, and its rounds of agreement were left as they are.
