# Plans for workloads that are not ours

## Problem

Every plan had been chosen with draw night in view. To find what that hid, six other lottery schemas with about 130
statements were written as for PostgreSQL and run on both systems at 2 million rows, and the 22 TPC-H plans were read at
scale 10. No answer differed. PostgreSQL did not finish two of the statements in 90 s; `LotteryWorkloadsTest` compares
those at a smaller size.

## Lottery workloads

Times are single warm runs on a busy machine, so only large differences mean anything.

| Statement | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A correlated count whose two keys come from two tables | It was computed for all 75 million combinations of the keys | The outer values are joined in | 2,678 ms | 189 ms |
| Settlement with numbers in five columns | A join filter was free in the cost model, and `IN` over columns ran row by row | The filter costs for each pair; such an `IN` becomes `OR` | 5,327 ms | 1,756 ms |
| `LATERAL (VALUES (n1), ..., (n5))` | Five joins with the distinct outer rows, before the outer filter | One copy of the row for each value, after the filter | 709 ms | under 60 ms |
| Top three of each draw | All rows were exchanged and sorted | [The rank filter](large-windows.md) | 451 ms | 81 ms |
| `DISTINCT ON` | The same | The same | 551 ms | 134 ms |
| `to_char` and `extract` of 2 million timestamps | One boxed call for each row | None: timestamps have too many distinct values | | |

They also met refusals. `mode()`, `OVERLAPS`, array slices, `make_interval(days => 1)` and `bit_count(x::bit(64))` now
work. `WITH RECURSIVE`, a write inside `WITH`, `CREATE INDEX`, `COMMENT` and temporary tables still fail with 0A000, and
were removed from the scripts. `mode()` sorts twice and was slower than PostgreSQL's, as was `@>` on an array that each row
builds.

## TPC-H

The first run, on all 32 cores, had a geometric mean of 1.36 times DuckDB's and a worst ratio of 4.6. These general changes
followed from its plans:

| Seen in | Change |
| --- | --- |
| Q1: three averages repeat sums and counts | An exact `avg` is a sum over a count, and equal calls are computed once |
| Q10: 573,000 wide customer rows were repartitioned | The costs of building and moving grow with the row width |
| Q13: 15 million orders were built into a hash table, and then counted | Aggregation before the join |
| Q15: the view was computed twice | A grouping is shared with an init plan |
| Q18: 1.5 million customers were broadcast to meet 624 orders | A selective semi-join moves down to its table, and `HAVING` is assumed to keep 3% |
| Q9, Q13, Q16, Q22: `LIKE`, `extract` and `substring` made one boxed call for each row | `LIKE` searches for literals eight bytes at a time, `substring` has its own loop, and any function of one date or pooled string runs once for each distinct value |
| Q1: checked decimal arithmetic does not vectorize | One pass proves that a batch cannot overflow, and an unchecked loop follows |

Scans and operators changed over the same commits, so the gain of each of these changes alone was not measured. On 8 cores the ratio
was 0.95 with the plan changes, and 1.15 in a later run on a much busier host, which also had the function changes.

Aggregation before a join evaluates arguments for rows that the join would remove. It therefore applies only to arguments
that cannot fail, which excludes integer arithmetic.

**Not done.** Q11 computes one join twice with different columns; sharing it needs a match before columns are pruned.

## Planning time

A join of 250 tables took about 5 s. Comparing only the 16 smallest connected tables at each step gave 1.3 to 1.7 s.
Two thirds of the rest was `Join.getOutputs`, which built a list at every level; with one list it takes 0.24 to 0.5 s.
