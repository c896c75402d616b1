# Schema changes during sales

## Problem

Any constraint, and any default that needed a cast, copied the table under an exclusive lock. A report whose snapshot preceded DDL failed with 40001.

## Constraints

| Option | Why not |
| --- | --- |
| Scan under the lock, without a copy | The pause still grows with the table. It remains for later statements of a block. |
| Scan a snapshot, lock, and scan the rows changed since | It needs no pending state. But the second scan is a throttled dataflow under the lock, and it does not extend to foreign keys. |
| Scan in the statement's transaction, and rely on commit validation | Only predicates that reduce to column ranges would ever commit beside sales. |
| **The steps of an index build** | Chosen. `ADD UNIQUE` and foreign keys use the same code. |

A pending constraint is a `CHECK` over the *old* table, with each added column replaced by its default. So one statement can add a column and constrain it, and
nothing else of it is visible early. Unlike an invalid index, a pending constraint refuses writes. That led to a first scan before it is committed, and to a task that
drops it at a rollback: pgjdbc sends several statements before one Sync, so a statement that seems alone can still be rolled back.

## Purchases still exceeded 200 ms

Draw night on 10 million tickets at 300 purchases/s, with three nodes and the load generator on three cores, and a script of seven statements run four times during the reports:

| Build | Slowest purchase, ms | Over 200 ms |
| --- | --- | --- |
| No DDL | 194 | 0 |
| Online DDL | 688, 607 | 455, 226 |
| Planning and DDL stay short work | 731, 409, 599 | 279, 46, 323 |
| Also a pause between statements | 234, 130 | 6, 0 |

The first guess was priority inversion: a plan takes over 2 ms of CPU, and then became throttled work while 64 terminals waited. Removing that gained nothing beyond the noise here.
It was kept, because the inversion is real. A trace showed the main cause. After each statement, every node plans eleven shapes of purchase again, which took up to 100 ms on these cores.
The next statement came sooner, so the same purchases were stale again. Being older, they also aborted 47 attempts of 84 statements. DDL now asks the nodes for their last stale plan, and waits until 250 ms after it.
A cluster without concurrent work has none, and does not wait. In the last row, sales ended during the third or fourth run of the script.

## Renaming under a view

Views are stored as text. Replacing each column name fails for `*`, `USING`, `NATURAL` and output names. Wrapping the table in a subquery loses the functional dependency on its primary key.
Aliases on the `FROM` item change nothing else. They are positional, so `DROP COLUMN` rewrites them too. By reading, it had shifted the aliases that a user wrote.

## A snapshot's schema

Reading the catalog at every snapshot would cost each read-only block a request. It is read only if the cached catalog has changed since, or a version check fails.
Privileges come from the present, followed across a rename by the table's id. Following the name alone would let a role read a dropped table by creating its namesake, so a changed relation also needs the privileges of its time.
