# Consistent answers in a transaction that will abort

## Problem

A fragment aborts a participant by itself: after a wound, a preemption, a silent gateway or a failover. The gateway learned of it only at
its next request to that fragment, and meanwhile the others kept answering. One `SELECT ... FOR UPDATE` of two accounts returned half of a
transfer, with no fault injected. The commit then failed, but a client may already have acted on the rows.

100,000 simulator seeds had passed, because the checker drew dependencies only for committed readers.

## Options

| Option | Result |
| --- | --- |
| The fragment notifies the gateway of an abort | The notice races with the other fragment's answer, and a dead primary sends none. |
| The wounding transaction waits until that gateway knows | A purchase would wait for a stalled node that it does not use. A failover is still uncovered. |
| Give every transaction a snapshot | Correct, but a purchase would touch all fragments, and fail on every hot row. |
| Confirm all earlier participants after each statement | Correct, with a round trip and an epoch confirmation for each statement and fragment. |
| **Confirm only those whose clock was below a version just read** | Chosen. A row that was last written before the transaction's earlier statements costs nothing, as long as those fragments have written since. |

Only the last was built. Three cases were not in the first sketch:

- **A batch that fails.** Its earlier statements return rows, and no commit proves that the prepared participants kept their locks.
- **Two failures in one statement.** A failed procedure released its locks at once, so confirming it would turn each duplicate key on two
  fragments into 40001, at every retry. Now only the participant that runs last releases early, which is the contended one.
- **A snapshot after a write.** It counts as a read of a version with the snapshot's timestamp. Its confirmation made room for a
  rollback before the next request, which then created a participant that never ended. Listing the state transitions found that.

The check uses timestamps only for dependencies, which the logs order. An aborted transaction that read under locks thus sees a state of
a serial order, but unlike a snapshot it does not compare clocks to order unrelated commits.

## Cost

Three nodes with 900 MB each on three cores, pgbench on a fourth, the scripts of `benchmarks/pgbench` without receipts, data in the page
cache. Other work kept the machine's 32 cores and its disk busy, so runs of one version differ by up to a factor of two. The versions ran
alternately. Each cell has transactions a second, and in brackets the p99 in ms. "Close" is the [second round of a snapshot](snapshots.md#real-time-order-of-unrelated-commits).

| Workload | Before | Opacity | Opacity and close |
| --- | --- | --- | --- |
| Purchases, 96 clients, three runs of 5 s | 10,439 (25), 12,454 (21), 9,692 (26) | 8,400 (34), 12,468 (20), 10,776 (22) | 8,458 (39), 11,915 (23), 8,721 (27) |
| The same, median of nine runs of 2 s in rotating order | 6,972 (31) | 6,658 (30) | 6,529 (30) |
| Their range | 5,380 to 9,294 | 6,480 to 10,043 | 5,650 to 9,084 |
| Purchases offered at 3,000 a second, p99 | 15, 15, 69 | 12, 35, 57 | 18, 53, 24 |
| Two updates in an open transaction, 96 clients | 3,492 (68), 7,132 (44), 3,838 (64) | 3,155 (68), 5,236 (43), 3,369 (60) | 4,814 (44), 3,593 (48), 4,520 (59) |
| `interactive.sql`, which also reads a snapshot, 96 clients | 2,842 (65), 2,630 (64), 2,061 (109) | 2,266 (84), 2,842 (71), 2,180 (75) | 2,530 (80), 1,770 (111), 2,371 (72) |
| The same, median of nine runs of 2 s | 2,133 (71) | 2,146 (75) | 1,854 (86) |
| Their range | 1,464 to 2,874 | 1,902 to 2,501 | 1,564 to 3,080 |
| The same with 3 clients, three runs of 3 s | 340 (21), 426 (13), 770 (7) | 392 (19), 424 (14), 583 (10) | 425 (13), 496 (15), 463 (11) |

A purchase that commits sends no further message, and its medians differ by 5 and 6%, well inside the ranges. The close costs
transactions that read a snapshot 10 to 13% in both medians. These runs cannot resolve less than that.
