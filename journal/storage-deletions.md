# Deleting rows without reading them

**Problem.** Scans want deletions by position, so that they need no merge by key. But a backup applies an update on the event loop,
where it may not read the disk to find the row's position.

**Options.** Only the last was built; the others were rejected by argument, not measurement.

| Option | Why not |
| --- | --- |
| Look the row up when applying | Blocks the event loop, or stalls the log behind a disk read. |
| Log the position that the primary found | The copies flush and compact independently, so their positions differ. |
| Merge all runs by key in every scan | Decodes and compares key columns for every row, in every query. |
| Tombstones by key, resolved to positions off the event loop | Chosen. |

**What shaped it.**

- The first sketch let a tombstone at timestamp T delete versions older than T. That fails within one transaction, where a staged
  insert, a delete and a second insert share a timestamp. Generations order them instead. The price is that a commit of staged segments
  freezes the table's memtable, so a store also asks for a checkpoint at 32 memtables.
- Applying a tombstone twice changes nothing. So delete vectors are immutable values that any thread advances and publishes without a lock.
- A checkpoint captures each vector on the event loop. Otherwise a concurrent scan could put later deletions into it, and recovery would
  show half of an update.
- A transaction's own writes reuse all of this, as private generations whose vectors are never published.
- A cold read repeats itself in the background, which loads all its blocks in one round. A read larger than the cache would have
  repeated for ever; it now fails with 54000. The first version of that check tried once, and a later run of 300 seeds caught it
  refusing a read of 150 KB with a cache of 256 KB: loading one block had evicted another. It now tries four times.

**Evidence.** The model test passed 500 seeds with scalar decoding and 500 with SIMD. Six bugs were then planted, and the model and
damage tests (45 cases) run against each:

| Planted bug | Failing cases |
| --- | --- |
| A checkpoint uses the current vectors, not the captured ones | 33 |
| Private vectors are published | 40 |
| No directory sync before the manifest | 2 |
| Files are deleted despite open views | 14 |
| New files are not synced | 45 |
| Tombstones are dropped while a compaction still needs them | 0 |

The last survived because the model's compactions are too short to span a checkpoint. `FragmentStoreTest` now has that race, and fails
with the bug planted.

A contract test found a real leak: wide values counted as live while their dead rows still existed, so after the rows were compacted away
nothing freed the file (420 KB kept for 40 KB of values). A sparse value file now triggers a compaction of its own.

## Hundreds of millions of rows

**Problem.** The design above left all of a bulk deletion's work to whoever came next. After deleting 390 million rows, the next scan did not end.

| Cause | Change |
| --- | --- |
| Each key cost a filter probe and a binary search that encoded ten keys. | Once a few keys have passed a group's filter and more than 1/128 of its rows are expected to match, the keys are merged with the group's. |
| The first scan, the checkpoint and compactions each repeated that search. The checkpoint could flush nothing meanwhile. | The statement searches once, before it ends. The result is kept by segment, and its commit only adds the timestamp. |
| A deleted row took 4 bytes in each of those searches, and 16 in a compaction. | A bitmap for each transaction and row group. Full groups share one, and scans skip them. |
| Keys arrive in scan order, so a full buffer was a single slice of 7 million keys, sorted in about 350 MB (an estimate). | The fullest slice limits the buffer. |
| That makes many small segments of keys, and a pass for each would be quadratic if the keys arrive unordered, as those of a unique index do. | All segments of a statement are read as one merged sequence. |
| Key filters were most of a deletion's bytes, in the log and on both disks. | Deleted keys have no filter. Point reads use the statement's bitmaps. |

Four nodes of 1,500 MB share three cores of a busy machine. The table has 400 million rows of a `bigint` key and an `integer`, in the page cache.
The scan is `sum(id)`, which takes 0.4 to 1.3 s before the deletion. One client inserts 500-byte rows into another table, 5 ms apart. The runs of
40 million alternated; the others are single. The changes were measured only together.

| Statement | Version | Statement, s | Next scan, s | Slowest insert, ms | Largest heap after a collection, MB |
| --- | --- | --- | --- | --- | --- |
| Delete 40 million adjacent rows | a870af9 | 3.9, 3.7, 3.3 | 31.6, 40.6, 36.9 | 107, 8,411, 80 | 422 |
| | New | 7.6, 12.6, 6.1 | 0.58, 0.92, 0.73 | 78, 216, 77 | 502 |
| Delete 390 million | a870af9 | 25 | Stopped after 120 | 237 | 1,205 by then |
| | New | 35 | 0.26 | 132 | 705 |
| Delete every tenth row | New | 13.6 | 1.6, then 1.0 | 99 | 467 |
| Update 200 million | New | 54 | 1.2 | 151 | 714 |

Within 40 s of the largest deletion, the data directories had shrunk from 3.3 to 0.8 GB.

**What failed.**

- At first only the primary searched before the commit. The backups then searched during the next query, on the same cores: that scan
  took 5.1 s after deleting every tenth row, and 25 s after the update, a run that also had a false suspicion. `DeletionHint`, measured together
  with a cheaper key comparison, gives the 1.6 and 1.2 s above.
- Keeping a result for each staged segment, as it arrives, would need no hint. With unordered keys every segment has a bitmap for every
  row group, about 2.5 bytes a row at 100 million rows, so it was not built.
- A union in which the existing timestamp wins is wrong. A transaction's own deletions have the lowest timestamp, and must win.

**Limits.** Memory is one bit for each row of a partly deleted group, not a constant. Until compaction, a scan of such groups decodes by position,
at about half the speed of a plain sum. A segment that a compaction writes between the statement and the next checkpoint is searched again.
