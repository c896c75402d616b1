# Broadcast or repartition

## Problem

The choice used the rows of the probe side's largest scan, which ignores its conditions and run-time filters, and never
questioned which side the optimizer had chosen to build. Joins that report unmatched build rows were never broadcast.

## Options

| Option | Assessment |
| --- | --- |
| Estimate the probe side from statistics, or from a sample of its scan | Wrong above a join or an opaque condition. Not built. |
| Buffer the whole probe side, then choose | Exact, but a broadcast exists to avoid touching a huge probe side twice. Not built. |
| Run the probe side into a buffer until it ends or is large enough to justify the broadcast, and pause its drivers there | Built. It buffers at most as much as the broadcast would bring, and costs one round. Drivers are virtual threads, so a pause is a blocking call. |

Filters must exist before the probe side runs, which is now before the choice. So a shared filter no longer depends on
repartitioned build rows: it repartitions only their keys.

The old code compared sizes with each node's own memory limit. Nodes with different heaps could have chosen differently. The
limit now travels with the sizes.

## Calibration

`bench joins --rows 8000000` on eight one-core machines, median of three, in milliseconds. A broadcast row was first assumed to
cost 1.5 times a repartitioned one.

| Build rows | Automatic, factor 1.5 | Broadcast | Repartition |
| --- | --- | --- | --- |
| 16,000 | 230, 132 | 209, 145 | 1,005, 718 |
| 256,000 | 372, 324 | 328, 316 | 847, 657 |
| 1,024,000 | 903, 868 (repartition) | 676, 702 | 920, 803 |

The two figures are for right and for wrong statistics. The last row missed the better plan by 34% and 24%. The slopes give a
factor of 0.9, so it is now 1. Equal plans differed by up to 38% on these machines.

## Filters

Pieces were first shared whenever each node scanned as many rows as the filter had keys. `returning_players` then sent 2.47 MB
with its filter and 0.97 MB without, on 8 nodes and 40 million tickets. The limit is now four rows for each key, and
the query sends 1.0 MB either way.

`top_winners` sends 0.5 MB where a plain repartition sends 2.5 kB, because the two small tables are broadcast at once: they are
negligible against the scan, and waiting for the probe side would cost a round and a shared filter.

## Cache misses

On eight local nodes with eight reserved cores and 16 million probe rows, the model broke even at 2.3 million build rows, but the measured
times did at about 250,000. A broadcast table of that size leaves the cache, while a node's share of a repartitioned one does not. At 64,000
rows the automatic plan also lost to the forced broadcast, which skips the shared filter and the measurement of the probe side.

A broadcast's weight beyond 4 MiB now counts four times, and a smaller build side is broadcast at once at 24 scanned rows for each of its own.
The cells are the automatic time over the better forced one, with right statistics and with either side estimated too small:

| Build rows | Before, medians of five | After, medians of nine |
| --- | --- | --- |
| 64,000 | 1.27, 1.31, 1.16 | 1.02, 0.94, 0.99 |
| 256,000 | 0.93, 1.20, 1.20 | 1.28, 1.38, 1.37 |
| 1,024,000 | 1.48, 1.56, 1.73 | 1.16, 1.05, 1.01 |

The plan at 256,000 rows is the same in both columns, apart from how many probe rows it buffers. The two forced plans are within 15% there,
and most of the miss is the cost of deciding. A steeper factor was not chosen, because on the one-core machines above, where a packet is
expensive, the broadcast was still the better plan at a million rows. The model does not know the network's cost.
