# Writing a wide value once

## Problem

A purchase carries three receipts of 2,000 bytes. Each copy wrote them to its log, held them in a memtable, and wrote them again
in a flush: 24 KB a purchase on two disks, where 12 KB is the floor. At 40,000 purchases/s that is 960 MB/s against 480. The
memtables also filled every few seconds, and every young collection copied the receipts that had arrived since the last one.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| A value log beside the write-ahead log | A second write and sync for each group, which is the largest cost of a commit. Not built. |
| Renaming a log file into the store | The log still needs the file for a returning replica, for up to 1 GiB. Not built. |
| Linking a prefix of the file that is being written | A rebuild would copy a file that still changes. Not built. |
| **Linking finished log files** | Chosen. A file is immutable when it gets its second name, so rebuilds and backups treat it like any other. |

A kept file cannot be reused, and filling a new one with zeros would again write every byte twice. So while most of a log is wide
values, its files grow as they are written. A C probe on the development machine (ext4 without a journal, a virtual disk, other work
running; 800 writes of 12 KiB, each followed by `fdatasync`; one run) gives the price:

| File | CPU, µs | Median latency, µs | With `O_DIRECT`: CPU, latency |
| --- | --- | --- | --- |
| Pre-filled | 90 | 178 | 72, 167 |
| `fallocate` | 131 | 364 | 112, 277 |
| Growing | 150 | 387 | 124, 281 |

That is 60 µs and 0.2 ms more for each sync, which a group shares. `fallocate` and `O_DIRECT` would each win back about 20 µs, and
need native calls or aligned buffers; neither was built. A file system with a journal was not measured. Logs without wide values
still reuse pre-filled files.

## Details that mattered

- The file that is being written at a checkpoint is copied, not linked. That is half a file on average, 12% of a 64 MiB checkpoint
  interval. So a file of mostly wide values counts only a quarter toward the interval.
- A file is deleted by shortening it in steps, which would have cut the log's name for the same blocks too. Linked files are only
  unlinked. After a restart the log cannot know which files are linked, so it reuses none that it recovered.
- A scrub verifies a linked file by its chain of record checksums. A checksum of the whole file would have meant reading it again.
- Only inserts leave values in the log. An updated row tends to be read again, and each read would go through the background executor.
- The simulator, with 3,000-byte values, found an older defect: a procedure whose cold reads together exceed the block cache
  evicted its own blocks and ran again forever. A run under locks now keeps the results of its cold reads. A read-only procedure
  that large can still repeat until its request times out.

## Result

[commit-path.md](commit-path.md) has the measurement. The cost is on reads: receipts lie in commit order, not key order, so a scan
of that column makes one system call for each value, where it used to read a run of them at once.

## At terabytes

`bin/bench-width` showed one file for every 13 MB of receipts. At the target's 312 GB a node that is 24,000 files, each of which stayed open,
against a usual limit of 20,000 descriptors or fewer. Larger files would only move the limit, so files are now closed and reopened on demand.
The search for sparse value files ran on the event loop at every advance of the horizon, and now runs only when the segments change.

The scrub read at full speed, which took up to 73% of a one-core machine, and held a lease that kept deleted files for its whole pass. It now spreads
256 KiB steps over half its interval, uses at most a fifth of the time, and holds a lease only for a step.
