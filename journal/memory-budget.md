# One memory budget for statements

## The problem

At a870af9 only operators that spill had an account. A `CASE` with 10,000 branches, 400 `count(DISTINCT)`, 120 clients that stop
reading, and `string_to_array` of a 30 MB value each ended nodes with `OutOfMemoryError`. The memory was in vectors, exchange
queues and boxed objects, which no account saw.

All figures are from four cores of a shared AMD EPYC virtual machine, on which the nodes and the clients ran together.

## Options

| Option | Assessment |
| --- | --- |
| Pass a reservation to everything that allocates, and release by hand | Not built. Vectors are created in most files of three modules, and many are simply dropped. Each missed release would fail a long query. |
| Watch the JVM's heap, and stop a statement when it is full | Not built. The used heap includes garbage and says nothing about which statement holds it, and the check comes after the allocation. |
| Estimate from the plan | Not built. The size of a value is known only at run time. |
| **Charge where arrays grow, to the thread's statement, and release by reachability** | Chosen. |

A few places grow nearly all large arrays: `ColumnVector`, `BytesVector`, `BinaryWriter` and the scan buffers. They report to a
thread-local meter, which sums small reports and keeps one weak reference for each 32 KiB or larger allocation. A vector that is reused
costs nothing. The price is that garbage counts until it is collected, so a statement may fail only after a concurrent collection has
shown that the memory is live. Operators that make much garbage (sort runs, join and group tables, result batches) keep explicit
reservations, and suspend the meter.

## Memory that was needless

| Change | Effect by itself |
| --- | --- |
| Operands of a wide `CASE`, `COALESCE`, `AND` or `OR` share buffers | 10,000 branches over 10 million rows answer in 29 s on four heaps of 1,500 MiB. |
| `DISTINCT` aggregates share value columns, with a copy number | 400 calls expand a row to 2 columns instead of 800. The query fitted, but had not ended after 100 s. |
| `splitIfLarge` counts only strings, and reuses one view | It had halved every wide batch of numbers recursively, into new vectors. The same query then took 10 s. |
| Projections and filters take fewer rows once a string vector passes 16 MiB | 1,000 rows of 6.4 MB stream to the client in 23 s. Before, they failed with 53200, and 20 such queries at once caused full collections of 90 to 170 ms. |
| A gather queues 1 MiB instead of up to 16 | With 120 clients that stop reading, the slowest concurrent insert fell from 515 to 69 ms, and shortages from about 35 to about 2 a node. One run each. |

## What failed on the way

- `TopRowSelector` was charged twice, by its reservation and by the meter, and a query that used to spill failed. An operator
  must do one or the other.
- Keeping a thread's largest temporary amount until the thread ended also failed queries that used to fit. It is now released after
  each batch of a function, and at once after a vector has grown.
- Operators may fill 35% of the heap, which left 5% for the rest: 8 MiB on a heap of 160. Small heaps now keep a third of the budget from operators.
- Emitting groups copied 4,096 keys at a time, which with long keys was the whole table. The batch now shares the bytes.
- With shared value columns, a `FILTER` of one distinct call matched the rows of another. `RandomQueryTest` found it.
- Workers charged eight times the size of a plan's message, so a folded constant of 30 MB asked for 240. Calls that build long values are no longer folded.
- The budget did not see cached keyed programs. 2,400 different texts that each read a value of 900 KB kept it in their vectors, and
  ended a node. Single-row evaluators now drop large buffers after each row.

## Results

`ExpensiveStatementTest` ran 880 seeds on heaps of 256 MiB and 400 with production settings on 640 MiB, on successive versions of this work.
No node ended. 38% of the statements reached their timeout of 3 or 6 s, so their later phases were not exercised.

Full collections remain. In the 400 seeds on 640 MiB each node had 8 to 14. Those examined took 100 to 220 ms, and followed the
allocation of one huge array. Chunked storage of large values would remove them.

`bench draw-night --nodes 3 --memory 1500m --tickets 20000000 --rate 400 --terminals 16 --warm-up-seconds 8 --report-repeats 5`, before and after the
budget and the splitting of batches. The order was before, before, after, before, after, after. Other work on the machine varied
more than the versions differ, so this excludes only a large slowdown.

| | Before | After |
| --- | --- | --- |
| Result time, s | 2.60, 2.65, 1.71 | 2.02, 2.06, 1.23 |
| Fastest repeat of the report, s | 1.18, 0.84, 0.61 | 0.90, 0.80, 0.50 |
| Purchase p99, ms | 32, 45, 27 | 30, 26, 12 |
| Load, s | 8.2, 9.1, 6.5 | 8.0, 8.0, 6.3 |

## Limits of roles

A role's limits are a third kind of security row and not new fields of the role, because the codec has no optional fields. Stored roles
therefore load unchanged. Changing the row also changes the role's version, which a login already confirms.

`CONNECTION LIMIT` counts on each node. A count for the cluster would need a shared counter or a question to every node at each login,
when thousands of terminals reconnect after a failure.

## Released memory is still in the heap

On heaps of 1,500 MiB, `bin/bench-resources` had four full collections of 92 to 162 ms, on nodes with two and eight cores. Three of them freed about a
gigabyte. In a reproduction, 120 unread results had just ended and returned their memory to the budget. G1 was still running mixed collections from a
marking that had seen it alive, so it started no new one, and 30 new statements filled the heap within a second.

`OldGenerationMonitor` now starts that marking. The reproduction, with `-XX:ActiveProcessorCount=8` on one core for each of four nodes, had two full collections
at about 1,490 MiB before, and none at a full heap after; one run each. One remained, at 671 MiB, because no contiguous regions were free for a huge array.

Not fixed: during a long shortage, each requested collection cancels the mixed collections of the previous one. The old generation then grows to 1,300 MiB
with 600 reserved. Java cannot request a mixed collection.
