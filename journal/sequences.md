# Sequences

Generated keys must not put one fragment on the path of every purchase, and must never repeat.

## Where the state lives

| Option | Why not |
| --- | --- |
| A row in one fragment | When two adjacent nodes fail, inserts on all other fragments would stop as their caches empty, against promise 4. |
| A replicated row | Each refill needs every fragment, which is worse. |
| One residue class for each node | The first inserts get 1, 257, 513 on 256 nodes, and `INCREMENT 50`, on which Hibernate relies, changes meaning. |
| Fetch-and-add on three copies in parallel, keeping the intersection of two | One round, but concurrent claims arrive in different orders and intersect in nothing. |
| One copy proposes, and a second accepts (chosen) | Two rounds. A copy accepts one source's ranges in any order, so concurrent claims do not collide. |

Only the last was built; the others were rejected on these arguments. `SequenceCounterTest` fails when a copy accepts any range.

The counter counts calls, not values, so it only grows, and a quorum of maxima is enough. `setval` would break that, so it is a catalog change that starts
a new counter. The version check of every statement then discards all nodes' caches exactly. The price is that a rollback undoes `setval`. A transaction of its own
would have deadlocked with a caller that has already inserted.

`SELECT nextval(...)` looked like a read. But a read does not wait for an unprepared `ALTER SEQUENCE`, which could then continue from a position that
the read had passed. So every statement that draws share-locks the sequence's definition.

## The event loop

A keyed statement draws before it joins the pipeline, and waits there if the cache is empty. Drawing during routing would have left a gap whenever a
statement is routed twice, and given `currval` the value of a later statement. Declining to a dataflow on an empty cache would have cost a snapshot for most inserts at low rates.

A fixed block is either slow or wastes a `smallserial`, so the block follows the rate. Through one gateway, 17,179 purchases during three pauses and a kill
of other nodes used 17,207 values. [Benchmarks](../docs/benchmarks.md#sequences-foreign-keys-and-temporary-tables) has the rates.
