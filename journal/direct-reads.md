# Direct reads and read-ahead

## Problem

On one-core virtual machines a cold gigabyte cost 3.4 s of CPU through the page cache, because the first touch of a page faults in the host. That was
half of the queries' CPU time. A read also blocked the only carrier, so the disk and the CPU never worked together.

## Probe

300 MB with `O_DIRECT`, every second block, on four such machines with a cap of 200 MB/s. All reached the cap.

| Block | Blocks in one system call | CPU time, s |
| --- | --- | --- |
| 32 KiB | 1 (`pread`) | 0.32 to 0.49 |
| 32 KiB | 8 (`io_submit`) | 0.08 to 0.15 |
| 32 KiB | 32 | 0.04 to 0.08 |
| 96 KiB | 1 | 0.11 to 0.21 |
| 96 KiB | 8 | 0.03 to 0.05 |
| 1 MiB | 1 | 0.01 to 0.03 |

Column blocks have 10 to 100 KB and are not adjacent, so the JDK's direct `FileChannel` would have cost about a second a gigabyte. Linux AIO needs three
system calls and no shared ring, and containers allow it more often than io_uring, which was not tried.

## Design

- The existing ring of verified blocks moved off the heap and grew from 144 MB to 1 GB on a 4 GB machine. A hit copies the block out, so nothing is pinned.
  The two copies of a cold block cost about 0.2 s a gigabyte.
- A block that is already in the page cache is read from there. Otherwise a table that was just loaded would come from the device.
- Scans decode lazily, so the plan does not say which blocks they need. Reading every projected column ahead would defeat a selective filter. The
  recent row groups predict it instead.

## Result

16 machines with 78 million tickets each and 940 purchases/s, cold, one run each on the same machines. The second also has the memory budget and the
changes to snapshots and commits.

| | Page cache (708c8f1) | Direct (1f52ffd) |
| --- | --- | --- |
| CPU time of query and reader threads, on one node | 5.0 to 8.2 s | 2.7 to 4.1 s |
| `frequent_winners`, which reads 0.6 GB | 12.7 s | 4.5 s |
| Result time | 33.5 s | 27.6 s |
| The report again | 16.6 s | 16.3 s |

## Large nodes

Four nodes with 8 GiB heaps share a quiet 32-core virtual machine and its one unthrottled disk, which the host may cache. They hold 400 million tickets, or 11 GB,
and do not sell. Commit 3f6532b was compared with itself, with `LocalFile.isCached` always true, so that every read uses the page cache and nothing is read ahead.
Each run restarted the nodes without a warm-up, and ran the report four times through psql. The three runs of each kind alternated.

| Page cache at the start | Reads | First report, s | Its CPU time, s | Read from the device, GB | Fourth report, s |
| --- | --- | --- | --- | --- | --- |
| Empty | Direct | 6.02, 5.16, 5.31 | 74, 68, 68 | 4.0 | 1.42, 1.22, 1.21 |
| Empty | Page cache | 5.90, 5.67, 5.80 | 69, 68, 70 | 4.4 | 1.23, 1.30, 1.21 |
| Holds all files | Direct | 4.66, 4.27, 4.69 | 71, 68, 69 | 0 | 1.35, 1.27, 1.28 |
| Holds all files | Page cache | 4.45, 4.27, 4.39 | 67, 65, 69 | 0 | 1.22, 1.21, 1.31 |

The medians favor direct reads by 8% when cold, and the page cache by 5 to 6% when warm, and all ranges overlap. Compilation is most of a first report here. So large nodes
neither gain nor lose much, and both sizes keep one path. The warm loss is probably the `cachestat` call for each block. After a cold start, direct reads still
fetched 50 to 400 MB in the fourth report, against at most 5.
