# Writers that scan a live table

## Problem

A settlement joined ticket lines, which had no draw column, to their headers. Its scan of the lines had no predicate, so every sale for the next
draw invalidated it. With 500,000 lines and up to 500 sales a second, 0 of 10 attempts committed. `CREATE TABLE AS` and `INSERT ... SELECT` failed alike.

## Options

| Option | Result |
| --- | --- |
| Narrow the predicate by the join's run-time filter | A key range fails for random keys, and a Bloom filter passes one of a few thousand sales. |
| Run the changed rows through the plan | Exact for joins, and tolerates readers of the result. It cannot help a copy of a live table, whose result does change. |
| Serialize at the snapshot, but write at the commit timestamp | A query whose snapshot lies between the two would have to fail. As a planted bug, this gives a dependency cycle at seed 4. |
| Ask the gateways who has read the written tables | A dead node cannot answer. |
| **Write at the snapshot, guarded by a timestamp cache at each primary** | Chosen, and the only one built. |

Now 10 of 10 commit on three nodes, beside 499 sales a second of which none fails. An earlier run, on cores that were so overloaded that only 60 sales a second
completed, gave 9 of 10: the other attempt had lost a participant.

## Details that the first sketch lacked

- **Backdate only after a change.** Backdating whenever possible would let a reader abort a writer that ordinary validation accepts. The check costs
  one round to the scanned fragments. A row that changes between it and the prepare still causes 40001.
- **Scans register before their view opens.** A view captures its segments, so it would miss a later commit below its timestamp. Every statement's barrier therefore
  goes to the primary with its tables, where before only a snapshot's first did. The price is that a scan counts for its whole table.
- **A bulk insert counts as a scan.** Its validation skips the duplicate check if no commit lies above its snapshot, which a backdated one need not.
- **An abort counts at its snapshot**, or a failed attempt would abort its own retry.
- **Evicted keys merge by prefix**, not by table. Each terminal reads its own fence row in the catalog, which would have blocked every `CREATE TABLE AS`.
- **Loads of the catalog cache do not count.** Each DDL statement loads it after taking its locks.
- **Applied inserts are not recorded**, so a purchase adds only its shared locks and updates, which are mostly the same few entries.

## The bug that the exemption of inserts caused

An insert was exempt as soon as its participant knew of the commit. But its row reveals it only once the commit record is applied, and a backdated load of the
same key could pass both checks in between. The table then had two rows with one key. The default seeds and a promise check passed; seed 1,273 failed. The model has no bulk writes.

## Evidence

`models/backdated-commit.pml` has 243,987 states, and fails without each of its eight safeguards. The simulator caught six planted bugs, the slowest at seed 116.
Since the fix, seeds 1,000 to 3,999 pass, and so do 2,500 more in which settlements are the favoured kind.
A promise check on three nodes, with a kill and pauses, passed over 51,660 transactions, of which 136 were committed settlements of a live table.
