# Column layout and decoding speed

All figures are from one thread on a shared 32-core AMD EPYC virtual machine with other builds running, so they vary by up to a factor
of two between sessions. Compare only figures within a table.

## Layout

A draw is a narrow key range, and slices divide it by 16 again. With 20 million tickets on 8 nodes, a draw has about 4,000 rows in
a slice, so zone maps over 65,536 rows would read 16 times too much (arithmetic, not measured). Row groups therefore have 16,384 rows,
and each page of 1,024 has its own bounds and encoding. That costs 24 bytes a page, and a point read decodes at most one page.

Key filters hold the distribution-key prefix, not the whole key. That makes them a third as large for tickets, and usable for prefix reads.
A key with few distinct prefixes gains nothing from them, and falls back to the page keys.

The result is 14.1 bytes a ticket for all tables of the workload (282.7 MB for a fragment of 20 million tickets), against a target of 20.

## Unpacking

The first scan ran at 0.4 to 0.9 billion values/s. Kernels alone, on 1,024 values in the L1 cache, in billions a second (one run):

| Kernel | 4 bits | 15 | 24 | 49 |
| --- | --- | --- | --- | --- |
| Load, shift and mask at `index * width` | 1.11 | 1.11 | 1.10 | 1.10 |
| The same with a running bit offset | 1.49 | 1.49 | 1.36 | 1.26 |
| Eight passes, each with one shift | 1.64 | 1.59 | 1.55 | 1.53 |
| Several values from one load | 1.98 | 1.75 | 1.75 | 1.33 |
| Unrolled by eight | 1.37 | 1.39 | 1.39 | 1.35 |
| Unrolled, with the width a constant | | | | 1.93 |
| 16 interleaved lanes | 1.82 | 1.71 | 1.67 | 1.43 |
| Values that never span a word, auto-vectorized | 3.98 | 6.94 | 7.54 | 7.16 |
| Vector API: byte shuffle, shift, mask | 10.78 | 11.40 | 10.85 | 7.62 |

Wrong guess: specializing by width would be the big win. It gives under twice the first kernel, and needs 57 copies. Interleaved lanes
ran at scalar speed, presumably because loops of 16 are too short for the auto-vectorizer. Word-aligned values do vectorize, but store
49 bits in 64. The Vector API keeps the dense format, so it is used where available, with the eight-pass kernel as the fallback.

Whole scans of 10 million cached rows, in billions a second (one run each):

| Column | First kernel | Eight passes | SIMD unpacking and runs |
| --- | --- | --- | --- |
| 4 bits | 0.88 | 1.31 | 4.27 |
| 15 bits | 0.89 | 1.16 | 2.81 |
| 49 bits | 0.76 | 0.96 | 1.94 |
| Sorted runs | 0.81 | 0.87 | 1.52 |
| Dictionary of 3 | 0.72 | 1.01 | 1.34 |
| 24 bits, 40% NULL | 0.53 | 0.58 | 0.87 |

SIMD dictionary lookup and NULL expansion then took the last two to 1.95 and 1.30, in a run where 49 bits gave 1.58.

## Encoding

A profile of a cluster's load showed a gather with a stride of 16 rows, generic zone maps, and a duplicate check that decoded every key.
Three alternating runs, in millions of rows a second:

| Change | Before | After |
| --- | --- | --- |
| Partition by slice on arrival; a primitive zone-map loop; no sketch for constant columns (not timed separately) | 1.98 to 2.31 | 4.20 to 4.83 |
| The builder records that keys are unique, and the check skips groups that overlap nothing | 6.7 to 9.5 | 24.3 to 32.3 |

Eight parallel loads of 2,000-byte rows then made no progress on 512 MB heaps: 297 MB of byte arrays were live, and false failovers kept
restarting the loads. Each statement held its rows, the encoded segment and a copy in chunks. It now holds one copy, and
the segment size follows the configured memory.
