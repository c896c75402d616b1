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
