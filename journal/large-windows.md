# Windows over large partitions

## Problem

A window without PARTITION BY gathered its input on the gateway, a hot partition went to one driver, and a partition
that did not fit in memory failed with 53200.

## Options

| Option | Verdict |
| --- | --- |
| Pass a prefix state from node to node | Serial, and it covers only frames that start at the first row. Not built. |
| Copy a margin of rows to each neighbour | The margin is as wide as the frame, and a tie or `RANGE` offset can make that the whole input. Not built. |
| Summary rows | Chosen. One row with a weight stands for each piece that is wholly inside or outside every frame, so the existing frame and segment-tree code serves all functions, spilling and distribution alike. |

To learn which other pieces a block needs, it is evaluated once with only summaries and records its misses. This avoids a
second implementation of the frame rules. Ranks, running totals and whole-partition aggregates never miss, and skip the probe.

## Measurements

20 million rows of five bigints, four nodes on 8 cores of a busy machine, three warm runs, in milliseconds. The uniform key
has four rows for each value; the hot key has 40% of the rows in one value. The call is a running `sum`.

| Case | First version | With the two changes below |
| --- | --- | --- |
| Uniform key | 905, 794, 867 | 1617, 859, 2237 |
| Hot key | 1293, 1297, 1365 | 1389, 893, 2301 |
| Hot key, `skew_handling = off` | 3299, 4125, 4297 | 3587, 6135, 6548 |
| No PARTITION BY | 1467, 1537, 1605 | 1404, 1256, 1884 |
| `count(*) OVER ()` | 305, 286, 310 | 342, 426, 752 |
| `row_number() <= 3` in 100 partitions | 210, 68, 106 | 155, 106, 207 |
| The same, with the rank filter defeated by `+ 0` | 670, 589, 659 | 617, 692, 996 |

The machine was much noisier in the second column, so only cases of the same round compare. The hot key took 1.4 to 1.6
times the uniform time at first, and 0.86, 1.04 and 1.03 times afterwards. The two changes were measured together; a profile
gave their shares beforehand:

- 14% of the time went into finding each row's range with the general comparator. It is now a branch-free search of longs.
- 20% went into merging about a dozen tree nodes for each running total. Prefix states reduce that to under three.

## What failed

- The first differential test took five minutes. PostgreSQL needs that long for a `lag` with a varying offset once its rows
  spill; the test now raises `work_mem`.
- Sampling needs the input buffered once more, also for windows that turn out to have no large partition. That cost was not
  measured separately.

## A block that failed by chance

`LargeWindowTest` failed once with 53200 for a `lag` with seven offsets under a 64 kB limit. The account was 19 MB overcommitted by the
blocks of the other drivers, which is intended, so each block lived on the 4 MiB that a reservation is guaranteed. That block needs about
4 MiB, and the boundaries of its pieces follow a sample of rows whose order depends on timing.

| Option | Verdict |
| --- | --- |
| A larger guarantee | Moves the boundary to a query with more offsets. Not built. |
| Wait until other drivers release their blocks | Does not help a block that exceeds the limit by itself. Not built. |
| Halve the targets until their block fits | Chosen. A half probes again, among the pieces that were fetched for the whole. |

Halving stops at three pieces for each call, since one row can need as many, and single rows would each load whole pieces.

Two other users of the guarantee shared it with memory that is never refused: the string results of a frame with their block, and an
aggregation group with the tables of all other drivers. Each now has a guarantee of its own.
