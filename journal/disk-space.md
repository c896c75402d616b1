# A reserve of disk space

## Problem

An oversized `INSERT ... SELECT` filled the disk. Its rollback is a log record and frees files only at a checkpoint, and neither could be written.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A ballast file, deleted when the disk is full | Commits stall before it is deleted, and the statement then takes that space too. |
| Refuse writes inside `Disk`, by priority | A backup cannot refuse a record that is in the log, and a flush shares its priority with a staged segment. |
| Check only the primary's disk | The backup's may be smaller or fuller. |
| A floor for each use, and a question to both copies before each staged segment | Chosen. `DiskUse` has the floors. |

- Admission alone can be overtaken, by other fragments or by nodes that share a file system. In the run below, free space fell to 154 MB with a
  reserve of 256. So writing an uncommitted segment has a floor too, and a waiting upload repeats its check.
- Small commits are refused only when both disks are almost full. With one, a failover keeps the fragment writable.
- A compaction that frees space must have a lower floor than inserts. Otherwise a `DELETE` on a disk that inserts have filled would free nothing.
- A merge that failed for lack of space was chosen again at each retry, ahead of dropping dead segments. Those now come first.
- Any open view kept all retired files. Views at a snapshot never read another transaction's staged segments, so they no longer keep those.

## Measurement

Four nodes of 1,500 MB share a tmpfs of 1 GiB and three cores. One client inserts 500-byte rows throughout. One run of each version.

| | a870af9 | With the reserve |
| --- | --- | --- |
| `INSERT ... SELECT` of 48 GB | 57P03 after 5.1 s | 53100 after 2.0 s |
| Free space before, and 1 s after it | 859 MB, 0 | 892 MB, 640 MB |
| `DROP TABLE` | 57P03 | 33 ms |
| Small inserts | 80 failed; the slowest took 5,005 ms | None of 8,000 failed; 53 ms. This run also had an oversized `COPY` and sort, which got 53100. |
| `/health` at the lowest point seen | `serving` | `serving, but disk space is low` |

The space that does not return is log files, 33 MB for each of the eight copies. At first only 425 MB were free after the `COPY`, because each log
kept its used files for reuse. Limiting those to 1/64 of the disk raised that to 638 MB.
