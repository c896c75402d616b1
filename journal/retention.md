# Retention

## Problem

Deleting one of 40 draws must be quick and return its space. The guess was that the `DELETE` would be the slow part, and would
need a new kind of write that drops segments by zone map. A measurement showed the opposite. On three nodes with 12 million
tickets, deleting 300,000 tickets took 190 ms, but the data files grew from 459.0 to 461.5 MB and were still there 90 s later.

| Cause | Change |
| --- | --- |
| Tombstones become positions only in a scan or a checkpoint. A backup copy is not scanned, and an idle one has no checkpoint. | A bulk deletion makes a checkpoint due. |
| A segment was rewritten only when a quarter of it was dead. A segment of 16 million rows can hold eight draws. | Rows that one transaction deleted together count from 1/64 of the segment's column bytes. Their wide values count as gain, but not as cost, since only references are copied. |
| Replaced files are retired by the next checkpoint, which waited for 128 MiB of them, without wide values. | A compaction that ran to free space makes a checkpoint due. |
| Wholly dead segments were merged one at a time. | They are all dropped in one step, unread. |

The first three are steps of one chain, so none returns space by itself, and they were measured only together. With them, a
deleted draw of a million tickets returns its space after about 12 s, of which 10 s are the age that snapshots may have unasked.
docs/benchmarks.md has the runs.

## Rejected and failed

- **A predicate tombstone**, which makes the `DELETE` independent of the row count. It would touch point reads, validation, the
  log and the manifest. A draw at the target size is 2 million tickets on each node, and four nodes delete 250,000 each in 0.1 to
  0.3 s, so that would save a second or two for each draw (an extrapolation).
- **A lower threshold for all deletions.** Random updates would then rewrite 64 bytes for each that they free.
- **A minimum gain of 256 KiB for each segment** failed the test: many small segments each had 70 kB to give, and gave none.
- The first benchmark saw 176 MB return within 2 s. Those were files that the load's compactions had replaced, which the
  deletion's checkpoint retired. It now deletes one draw before it measures.

## Limits

A file of wide values that stays at least half used keeps its dead part. Rows that are deleted one transaction each still wait
for a quarter of their segment.
