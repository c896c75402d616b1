# Top-n aggregation

## Problem

`GROUP BY k ORDER BY count(*) DESC LIMIT n` over very many groups sent nearly every row to the owner of its key, to return n rows.
Pre-aggregation does not help when a node sees most keys once, and on one-core nodes the exchange costs more CPU than the
operators. With 4 nodes and 100 million tickets, `top_spenders` exchanged 18 MB and `popular_combinations` 32 MB.

The floor is the scan, plus one hash and one addition for each row, and no traffic that grows with the rows.

## Design

The idea is that of threshold algorithms, and of bounds for partitions in top-k aggregation. [Query execution](../docs/execution.md#top-groups)
lists the steps. These options were weighed on paper, and only the chosen one was built.

| Choice | Taken | Rejected, and why |
| --- | --- | --- |
| Adding up the bounds | A repartition of (bucket, bound) rows. A node sends and receives at most 65,536 of them on any cluster, under flow control. Only the 1,024 + 4n largest follow the tree. | Whole arrays along the tree: 16 children would send 2 MB to one port without credit. A local test against the threshold divided by the node count: it needs no arrays, but a bucket survives if it is noisy on any one node. |
| The type of a bound | A double, sent as a 15-bit float rounded up. The threshold is lowered by 1/1024, which covers all rounding. | Saturating longs: numerics have a scale for each value, and up to thousands of digits. |
| The threshold | A separate aggregation of the one call, over the 1.5n + 8 leading buckets. | Running the real aggregation on a guess and checking it afterwards: with DISTINCT it has two levels, and a failed guess would run both again. |
| Waiting rows | A spillable buffer, read once more. | Running the input again: it may hold joins, volatile functions or cold reads. |
| The number of buckets | Always 65,536, so a driver's bounds fit the L2 cache. The n-th group must hold more than about 1/65,536 of the total. | Sizing from the row count: that condition depends on the distribution, not on the rows. |

`count(*)` beside `count(DISTINCT x)` is planned as a sum over a first level that groups by (k, x). The first level has the large
exchange, so the pruning moves below it.

## Its own gain

Four nodes with 3 GB heaps share 8 cores of an AMD EPYC, with a warm cache, 100 million tickets and TPC-H at scale factor 3. One psql session
alternates `top_group_pruning = off` and `on`. Each time is the median and range of nine runs, in ms. The machine's other cores were
busy. Every answer is the same in both modes.

| Query | Off | On | Exchanged, off | On | Buckets kept |
| --- | --- | --- | --- | --- | --- |
| `top_spenders` | 125 (112 to 145) | 77 (68 to 95) | 18.3 MB | 0.9 MB | 127 |
| `popular_combinations` | 197 (144 to 270) | 107 (96 to 135) | 31.7 MB | 2.6 MB | 21 |
| `repeated_combinations` | 145 (117 to 157) | 151 (128 to 160) | 27.3 MB | 26.9 MB | Not tried |
| The ten report queries as one message | 590 (478 to 647) | 549 (456 to 662) | | | |
| The 20 most frequent `numbers` of 20 draws | 386 (370 to 579) | 146 (130 to 177) | 215 MB | 1.0 MB | 20 |
| 100 million rows, a computed key that is 90% uniform and 10% Zipf over 100 million values, n = 100 | 1,796 (1,280 to 2,075) | 540 (425 to 739) | 445 MB | 2.8 MB | 141 |
| 10 million nearly unique keys | 124 (113 to 134) | 137 (128 to 162) | 53 MB | 53 MB | Not tried |
| 33 million rows in at most 1,000 groups | 51 (42 to 59) | 57 (46 to 78) | 25 kB | 43 kB | Not tried |
| TPC-H Q3 | 75 (70 to 90) | 75 (64 to 98) | 1.4 MB | 1.4 MB | Not tried |
| TPC-H Q10 | 163 (122 to 197) | 169 (127 to 198) | 36 MB | 36 MB | Not tried |
| TPC-H Q18 | 131 (119 to 141) | 126 (114 to 148) | 35 kB | 35 kB | Does not apply |

The ranges for the whole report overlap, so its gain is weaker evidence than that of the two queries. In a profile of `top_spenders`
no step dominates: reading columns from storage takes 18% of the CPU, writing the buffer 11%, reading it 8% and hashing 11%.

## What cost too much

The first version always buffered a sample of 10 MiB before the vote. In an earlier, quieter series of seven runs, that slowed the queries
that then declined:

| Query | Off | On |
| --- | --- | --- |
| TPC-H Q10 | 115 (108 to 135) | 129 (121 to 147) |
| Nearly unique keys | 101 (91 to 116) | 117 (94 to 138) |
| Few groups | 47 (42 to 55) | 55 (41 to 69) |

That series had 140 against 87 ms for `top_spenders`, and 102 against 66 ms for `popular_combinations`. The sample now ends at once for
wide rows, and after 65,536 rows if keys are few or do not repeat. That brought the loss of Q10 within the noise, but the other two still lose
6 to 13 ms. What remains for them is a short sample, one round along the tree and a second set of drivers for the buffered rows;
their shares were not measured.

## Limits

- The vote counts rows, not values. Uniform keys with a few huge values are not pruned.
- It sees only the first rows of each node, so a table that is clustered on the key is not pruned.
- Bounds ignore negative values, so sums that cancel give loose bounds. All rows are then kept, after the cost of the buffer.
