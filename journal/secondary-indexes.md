# Secondary indexes

A claim that found its ticket by barcode scanned the table: 7 lookups a second on 20 million rows. A `UNIQUE` column made an insert
6 to 10 times slower, because a keyed statement needed all its keys on one fragment and otherwise ran as a dataflow.

All figures below are from three nodes with 2 GiB each and no warm-up, which shared 4 cores with pgbench, on a machine that other work kept busy.
PostgreSQL 18 ran on the same cores with 2 GiB of buffers and no replica. Rows have three `bigint` columns or fewer and an `integer`, caches were warm, and keys were uniform.

## Stages

The hidden table of a `UNIQUE` constraint now also stores the primary key, so storage, replication and the dataflow's writes needed no change.
The keyed planner's chain of steps is cut wherever the next step may be on another fragment. That one rule gives index reads, lookup joins,
upserts by a unique index and the maintenance of entries. When an insert's entries depend only on the gateway's values, they travel with the rows.

| Single-row inserts a second, 12 clients | Three runs | PostgreSQL |
| --- | --- | --- |
| No index | 2,376, 2,511, 2,698 | 5,983 |
| `UNIQUE`, entry on the same fragment | 2,411, 2,192, 2,589 | 5,031 |
| `UNIQUE`, any fragment | 1,896, 1,024, 1,863 | 5,110 |
| The same two writes in one pipeline | 1,765, 1,232, 1,750 | 5,192 |

## Lookups

Two fragments normally need a snapshot. One value of a unique index does not: if the second read finds that the row has the value, no other row has it
at that moment. So the first read is only a hint, and skips the epoch confirmation. A missing entry is read again, with the confirmation.

| Lookups a second in 20 million rows, 32 clients | Runs |
| --- | --- |
| Two confirmed reads (PostgreSQL at that time: 32,294, 35,283) | 16,634, 17,882 |
| First read unconfirmed | 16,769, 19,569, 10,997 |
| Covering index: one read | 25,786, 26,602, 16,079 |
| PostgreSQL, alternating with the last two | 33,842, 27,424, 29,958 |

The goal of matching PostgreSQL is missed. A read by primary key reached only 24,368, so a lookup through a global index cannot reach it on these cores.
Dropping the confirmation removes one of four message pairs, but its gain was within the noise. Reading the hint from the gateway's own backup copy was not tried.

## Building online

One bulk transaction is fast but locks the table: 11.9 s for 20 million rows, against PostgreSQL's 10.1 s. It remains for transaction blocks.
A bulk build at a snapshot, committed backdated, was rejected unbuilt, because one update of an old row would abort it. Short locking batches cannot be starved that way.

| 2 million rows, beside 1,000 transactions a second that insert one row and update another | Build | Slowest transaction |
| --- | --- | --- |
| 1,024 rows a fragment in a batch | 29 s | 234 ms |
| 256 rows (chosen) | 50 s | 118 ms; p99 23 ms |
| 256 rows, 15 s after a restart without warm-up | 64 s | 442 ms in the first four seconds, then 126 ms |

With 256 rows the slowest transactions meet the two catalog changes. The others stayed under 50 ms. At 40,000 rows a second an online build is far from
the hardware's limit: it runs one batch at a time, and every entry takes a key lock and passes through a memtable.

Two mistakes were found on the way:

- While a unique index is incomplete, two rows can have the same key, and deleting the one without an entry removes the other's entry.
  A conditional delete would have changed both write paths. Instead the build compares the counts of rows and entries, since an entry can be missing but never wrong.
- The first backfill routed the entries of a replicated table by hash, to one copy. That count refused to publish the index, and seed 17 of the scenarios reported it.

## Lookups on eight cores

With servers and clients on cores of their own, lookups reach [0.79 to 1.06 of PostgreSQL's rate](../docs/benchmarks.md#interactive-transactions-and-indexes), at about the same CPU time each.
PostgreSQL spreads that over eight cores. Four event loops would have to take under 59 µs for a lookup, of which 1.8 sends and their receives are about 35.

| Design | Its own gain |
| --- | --- |
| [Client sockets leave a saturated loop](interactive-transactions.md#a-saturated-event-loop) | A mean of 61,000 a second in six trials, against 56,700 in three. The ranges overlap. |
| A column block that has been read in part eight times is cached whole while the cache is half empty, and its row group keeps a handle on it | Reading columns fell from 14.3% of the loop, in two profiles of 8 million rows, to 9.5% in one. It is not in the published rates. |

**Matching PostgreSQL is still missed in five of six trials.** More than 256 clients were not tried.
