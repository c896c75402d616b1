# Recursive queries

## Problem

asyncpg looks up types with a recursive query, which contains another one in a correlated subquery. Applications use them for series and for trees.

## Options

Only the third was built.

1. **Gather the tables of the recursive term on the gateway, and iterate there.** Iterations would be cheap, but a table may have billions of rows.
2. **Keep the working table distributed.** It would scale to any result, but loses the order of iterations, on which queries rely in practice, and cannot run lazily.
3. **Keep the working table on the gateway, and run the term as an ordinary plan.** Joins then broadcast it and filter their scans by it, with no new code.
   Decorrelation adds its keys to the working table as to any other `WITH` query.

A term of only filters and projections is compiled once, and its source feeds on its own output: 0.6 µs an iteration, against about 30 µs for a local
term with a join, which is set up anew each time. [The benchmarks](../docs/benchmarks.md#savepoints-cursors-recursion-and-json) compare it with PostgreSQL.

## What is weak

An iteration over a distributed table costs about 2 ms, where PostgreSQL follows an index in 4 µs. Running such a term as keyed lookups would close most of that gap, and was not tried.

## A surprise

An uncorrelated scalar subquery defers its errors and continues with arbitrary values. `n * 2` therefore never overflowed, and the recursion
never ended. The nodes now vote on errors as well as on the end of the iterations.
