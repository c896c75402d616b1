# Scans, vectors and buffered rows

## Problem

The warm report at 100 million tickets took 5.0 to 5.1 s of CPU time and 0.81 to 0.83 s on 4 nodes that share 8 cores. No method had
more than 6% of a profile. By query, selections and decoding led `frequent_winners`, strings had half of `retailer_sales`, and
copies into partitions led the large groupings. Each node allocated 570 MB for each report, much of it buffered rows and
cached blocks that a young collection then had to copy.

**Other work shared the machine throughout, at a load of 15 to 250 on 32 cores.** CPU time itself varied by a third.

## The peer was not fair

Through the benchmark, DuckDB 2.0 took 1.3 to 1.9 s for `frequent_winners`. Its optimizer joins all tickets with their
purchases first, which makes 60 million rows, and finds the winners last. DuckDB 1.5.1 finds the 89,050 winners first. Types and load order were not
the cause, since both versions read the same file for these figures (one run, CPU seconds):

| DuckDB | `frequent_winners` | The other nine |
| --- | --- | --- |
| 1.5.1 | 2.5 | 8.0 |
| 2.0 | 9.9 | 6.3 |
| 2.0, `disabled_optimizers = 'join_order'` | 4.3 | |
| 2.0, the winners in a materialized common table expression | 3.9 | |

With the written join order the two versions are level in total, so the benchmark keeps 2.0, sets that for this query, and leaves the text alone.
Version 1.5.1 could not run the benchmark: its appender failed a `CHECK` constraint on valid rows.

## What one pass costs

One thread, 4,096 rows in cache, nanoseconds for each row, best of 12:

| Pass | Plain Java | Vector API |
| --- | --- | --- |
| Select by comparison | 0.61 | 0.14 |
| Gather longs, or ints | 0.37, 0.31 | 0.48, 0.44 |
| Hash with two multiplications | 0.07 | 0.07 |
| Test a hashed bitmap | 0.76 | 0.72 |
| OR all ints | 0.32 | |
| Add to a group's sum | 1.15 | |

So gathers stay scalar, element-wise loops are left to the compiler, and the Vector API does selections and reductions. The wrong
guess was that the compiler vectorizes every element-wise loop. It did not vectorize a plain OR reduction, nor the loops with a shift by a
per-row distance in `ExactSet` and `DenseIndex`, which had 6% and 4% of `frequent_winners` until they became explicit kernels.

## Each change by itself

A throwaway build switched one mechanism off at a time in running nodes. CPU milliseconds in three alternating rounds; the machine was
slower in the first.

| Switched off | Query | With it | Without it |
| --- | --- | --- | --- |
| Pooled strings | `retailer_sales` | 307, 217, 200 | 747, 497, 590 |
| | `watched_purchases` | 370, 307, 270 | 567, 373, 480 |
| The new vector kernels | `frequent_winners` | 610, 523, 507 | 947, 843, 860 |
| | `watched_purchases` | 370, 307, 270 | 500, 380, 410 |
| Constant vectors | `frequent_winners` | 610, 523, 507 | 833, 603, 703 |
| The scan cache, so that reads go to the page cache | `frequent_winners` | 610, 523 | 810, 717 |
| Deferring a scan's output columns | `frequent_winners` | 610, 523, 507 | 700, 543, 543 |
| The rank bitmap for dense join keys | `popular_combinations` | 1,023, 673, 693 | 1,067, 717, 720 |

The last two gain far less than expected, and lie within the noise: vectorized decoding had already made a needless column cheap. They
stay because they do not depend on AVX-512, and because deferring also spares reads of wide values.
In these rounds the three large groupings were faster without the vector kernels; [the first query](first-query.md) has the bug that this exposed.

Packed buffers have no switch and were not measured apart. With the first versions of the others, except the scan cache, they took the report from 5.0 to 3.5 s of CPU time,
and with the scan cache from 570 to 330 MB of allocation on each node. An earlier attempt at packing had gained nothing in scalar code.

## Choices

- **One string pool for the process, in place of a dictionary for each vector.** Dictionaries of different blocks, pages and nodes would need
  translating at every append. In the pool a string's start is its code, so every reader of a `BytesVector` works unchanged.
- **A rank bitmap in place of a merge join.** A primary-key scan is sorted only within a morsel, and runs overlap. The bitmap needs no
  order to be right, and reads memory in order when there is one. Live ids lie far from historical ones, so it must tolerate outliers.
- **Rows are copied into and out of pooled pages.** Pooling the vectors themselves would save a copy, but a vector kept too long would
  then show another query's rows.
- **The scan cache is a ring without an index.** The old cache made one young array for each block, and a node reads about 230 MB in a first report.

## Memory

Reading the code, and a test with rows that share one 100 kB string, found three ways past the limit on a heap of 256 MiB. Copying one batch could take 400 MB, a merge filled
4,096 rows of any width, and partial `string_agg` states of several megabytes were copied by every buffer that they passed, which ended a node.
Batches are now halved down to 2 MiB, merges count bytes, and such states are flushed early and never compacted.

## Not built

- **One exchange for `count(DISTINCT)`.** Routing on the group alone, except for hot groups, would remove the second exchange of
  `popular_combinations`. Holding back and re-splitting the hot rows adds about half as many passes as it removes, for an estimated 2% of the report.
- **Aggregation of sorted input.** TPC-H Q18, which would gain most, already takes half of DuckDB's time.
- **Filtering on encoded values.** Unpacking from the L2 cache is 2% of the report's profile.

## Headroom

The report's CPU time is about six times its roofline ([benchmarks](../docs/benchmarks.md)). The profile is flat: gathers have 6%, the network's threads 11%.
The three large groupings have 60% of the time, because each row is partitioned twice, once for its node and once for the cache.
A warm report on 1.5 million tickets still takes 0.22 to 0.26 s, so fixed costs are about 20 ms for each query, and a third of the time at 100 million.
A node still allocates each driver's tables and staging vectors anew in each query, and three copies of each page that it exchanges.
