# Which rows an expression sees, and how often

**Problem.** Beside PostgreSQL 18, the planner gave wrong answers and errors that the random queries could not find, because
they had no volatile expression, none that can fail, no write and no keyed statement. A draw of 100 winners through `WITH` and
`EXISTS` marked 113. `sum(a / b) FILTER (WHERE b > 0)` divided by zero. Each rewrite was valid for total, pure functions only.

## Volatile expressions

The first decorrelation treated every volatile operator as correlated. That was wrong in both directions: it repeated a `WITH`
query, and it still shared one result among outer rows with equal values.

| Case | Options | Choice |
| --- | --- | --- |
| Volatile `WITH` query with one scan | Materialize it around the statement, or at its scan | At its scan. Around the statement, subqueries that read it could not be init plans, and the statement could not be keyed. It is inlined again after predicate pushdown. |
| Correlated subquery | Number the outer rows, or give each a random UUID | The UUID, which needs no exchange. |
| Operand of a simple `CASE`, `NULLIF` or `ANY` | A search in arrays (the earlier code), a refusal, or a `Let` expression | `Let`. The arrays evaluated every result. `BETWEEN` and `(a, b) IN (...)` repeat their operand in PostgreSQL too, and still do. |
| Init plan of a keyed statement | Compute it at the gateway, or require one fragment | One fragment, since the plan may read tables. On several, the statement runs as a dataflow. |

## Errors

| Option | Result |
| --- | --- |
| Run the fast plan, and a careful one after an error | Not built. Rows may have reached the client, and writes cannot be undone within a transaction. |
| Carry errors as values in every vector | Not built. Every operator and exchange would need them. |
| Always join the domain into a subquery | Not built. It would add the cost below to TPC-H's queries 2, 17 and 20. |
| Join the domain only if an expression can fail | Chosen for correlated subqueries. |
| Record the error, finish with NULLs, and raise it when the value is read | Chosen for init plans, whose plans do not change. One with a call, cast or parameter costs one more empty broadcast; that was not timed. |

The plans of the 22 TPC-H queries and of the 31 statements of draw night are the same as before, by `EXPLAIN` at scale factor 0.02 and
200,000 tickets.

The domain's cost was measured with `sum(v & 1)`, which cannot fail, and `sum(v * 1)`, which can overflow, in a subquery over 1,000,000
rows of three integers, correlated with 200,000. Three nodes shared three cores of a busy machine, with warm caches. The queries alternated,
and these are the last 5 of 15 runs.

| Outer rows | Without the domain | With it |
| --- | --- | --- |
| All | 74 to 112 ms, median 95 | 118 to 160 ms, median 138 |
| 1% | 33 to 47 ms, median 40 | 37 to 69 ms, median 50 |

The guess that the domain's run-time filter would make the selective case faster was wrong at this size. `RowErrors` therefore also knows
the functions that only a constant argument can make fail, such as `LIKE` and division by a positive constant.

**What failed.** Projecting each `CASE` guard into a column added a plan level for each subquery, and a `CASE` with 120 subqueries exhausted the
stack. Guards are now expressions in the join condition. Their total size is quadratic, and that statement takes 3.7 s on cold nodes.

**Left as it is.** A join runs both inputs even if one is empty, where PostgreSQL's plan may skip one. Only errors of expressions are deferred
in an init plan, not those of its joins or aggregates.

## Order

Sorting on the gateway and relying on stream order works until a join or an exchange intervenes. `OrderedPlan` carries the sort keys up through projections,
so that a decorrelated limit, aggregate or window sorts by them itself.

## The test

`ScenarioRunner` forces the dataflow path with an output that reads a setting, so the product needs no switch for it. The generated scenarios found no
difference after the fixes above. About 200 targeted statements found a dozen more, all of forms that the grammar lacked.
