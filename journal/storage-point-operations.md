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

**Cold reads by random key.** A read by key loaded each column's whole block of 16,384 rows, several hundred kilobytes for one
row. Blocks now have a checksum for each 8 KiB, and a point read fills only the chunks that it needs into a buffer of the block's
length, so the decoders are unchanged. That change was not measured alone. The next profile, with 96 overlapping segments just after
a load, was led by the search for each segment's key filter, so a segment now keeps a handle on its cached filters. Between those
two runs reads rose from 4,600 to 9,300 a second and inserts from 9,600 to 26,400, but compaction had also cut the segments to 18,
so that is not the change's own gain.

Against PostgreSQL ([figures](../docs/benchmarks.md#random-keys)), claims and inserts have the higher rate and reads
a fifth of it. A row of five columns is still about 15 chunks where PostgreSQL reads two pages, and a cold read runs three times: on
the event loop until the first miss, in the background, and on the event loop again. What would help and was not built: smaller key
pages, passing the background result to lock-free readers, and reading from the page cache on the event loop with `RWF_NOWAIT`.

**Reading the page cache on the event loop.** `preadv2` with `RWF_NOWAIT` returns what Linux has in memory and never waits, so a read
that misses the block cache now runs once, on the loop. Chunks are 4 KiB, adjacent ones share a call, and they enter the block cache only while it
is half empty. `mmap` was rejected, because a miss would block the loop. The benchmark is that of `uuid-read`, one run each:

| Change | Reads a second | CPU for each |
| --- | --- | --- |
| Before, at a much higher load of the host | 7,536 | 649 µs |
| Page cache on the loop, 15 s after the load, with compaction still taking 31% | 29,799 | 241 µs |
| Also a search of string keys row by row instead of decoding the page; 30 s after the load | 32,212 | 126 µs |

The last row's gain includes the end of compaction and other changes to the gateway. In the second row's profile storage took 28% of the CPU, and
two fifths of that was the system calls and their copies. A row that is not in the page cache still costs about a dozen device reads in sequence, where a B-tree
needs one or two. A row-oriented copy would fix that, at twice the space; it was not built.

**Reads larger than the cache.** A lock-free read of many keys was repeated from the start after each cold block, and never ended if the blocks
evicted each other. Keeping results is valid only if the rows cannot change, and a fixed timestamp is not enough: a prepared transaction may still commit
below it. So the read also remembers what was prepared, and starts afresh if one of those that wrote its keys ends. Watching every commit
instead would have starved a read of a range that is written all the time. `ColdReadTest` times out without the change.
