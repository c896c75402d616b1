# Point operations on the event loop

**Problem.** In a profile of 4 nodes at 4,000 purchases/s, storage took 842 of the event loops' 3,780 samples: 270 applying writes,
220 reading rows and 138 checking keys. Figures below are millions of operations a second on one thread of a loaded 32-core machine,
from three alternating runs of `StorageBenchmark`.

**Hot rows in segments.** After the first checkpoint, the few rows that every transaction reads live in segments, and each read decoded
a key page and every column. A direct-mapped cache of 512 decoded rows avoids that. Segments never change, so it needs no invalidation,
and visibility is still checked on each read.

| Last round | Before | After |
| --- | --- | --- |
| Read one of 4 hot rows | 0.04, 0.32, 0.30 | 3.22, 5.91, 3.80 |
| Read a random row | 0.25, 0.15, 0.16 | 0.16, 0.22, 0.20 |

In the next profile, reading rows took 121 of 4,916 samples.

**The memtable's index.** It began as a `ConcurrentSkipListMap`, whose every comparison follows three pointers. A hash table would have
needed a sort on the event loop for range reads, so it was not tried. The replacement is a two-level tree of `long[]` and `int[]` with
copy-on-write leaves, which readers use without locks.

| | Skip list | Tree |
| --- | --- | --- |
| Check and insert, shuffled keys | 0.08, 0.11, 0.09 | 0.24, 0.25, 0.25 |
| Check and insert, ascending keys | 0.98, 0.45, 0.97 | 0.69, 1.26, 0.62 |
| Flush, shuffled keys | 1.41, 1.20, 1.17 | 3.20, 3.08, 2.70 |
| Flush, ascending keys | 2.33, 1.56, 1.85 | 3.41, 4.66, 2.84 |

Ascending inserts show no gain beyond the noise in this loop, where the skip list's right edge stays in the cache.
