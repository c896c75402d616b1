# Foreign keys and temporary tables

The alternatives below were rejected by argument, without being built. [Benchmarks](../docs/benchmarks.md#sequences-foreign-keys-and-temporary-tables) has the figures.

## The child's check

As an ordinary anti-join it would need no new plan property. But a parent on another fragment would then be a later stage, so a purchase would lose its single
exchange. A check attached to the write is routed like the entry of a global index instead, and travels with the row. A dataflow gets a fixed plan with the
distinct keys as its build side: valid keys never outnumber the parent's rows, so no statistic is needed.

## The parent's actions

A cascade can be recursive, and must see the rows that the previous level wrote. One plan can do neither, so actions are further statements, generated as SQL.
They reuse keyed execution, indexes and their own checks. Using them for the child's check too would have sent every key of a bulk load through the gateway.

## Hot parents

There is no lock that covers only a row's key, like PostgreSQL's `FOR KEY SHARE`. pgbench's built-in transaction, which updates its parents first, did not
notice: 183 and 308 a second with foreign keys, against 178 and 278 without, on a cold cluster. But a `COPY` of 90,000 children failed with 40001 while sales updated
the parents and a query polled the child, so that it could not be backdated. Without the query it committed three times in three.

A new lock mode would have touched the lock table, validation and the log. An entry of a unique index already changes only with its key. So checks prefer
such an index to the primary key, and a user who has a hot parent adds one.

## Temporary tables

Storage on the gateway would be faster to create, but needs a second storage path in scans, writes, indexes and savepoints. So they are ordinary tables,
at a fifth of PostgreSQL's rate of creation. Their catalog rows lie outside the range that caches read, and their session keeps the definitions.

Only the gateway's own next process drops what a crash has left. A neighbour could do it sooner, but a false suspicion would drop the tables of a live session.
