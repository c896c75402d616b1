# The query optimizer

## Decorrelation

**Problem.** Running a subquery once for each outer row is not possible here: a plan runs in lockstep on all nodes. Every
correlated subquery must become joins.

**Options.** Rewrite rules for each pattern are fast where they apply, but leave holes. Joining the distinct outer values
into the subquery (Neumann and Kemper's domain) is complete, but materializes the outer input.

**Choice.** Three steps, cheapest first: pull correlated conjuncts up into the join condition; failing that, replace each
outer column by the inner expression that it is equated with; failing that, use the domain.

Two defects came from moving work across the correlation, and were found by reading rather than by the random queries,
which contain neither failing nor volatile expressions:

- `(SELECT total / n FROM r WHERE r.id = l.id)` computed the quotient for rows that no outer row matches, and so could
  fail where PostgreSQL does not. The select list is now evaluated after the join.
- `random()` in a correlated subquery was evaluated once for all outer rows. A volatile operator now counts as correlated.

`NOT IN` with nullable operands is a hash mark join plus two counts over the subquery. The obvious form, an anti-join on
`x = y OR x IS NULL OR y IS NULL`, has no hash key.

## Build sides

**Problem.** With the first cost model, two report queries built their hash table on the wrong input. One built on a
whole fact table; the other built on rows with a hot key and probed with a unique aggregate. At 100 million tickets the
first took 7 s of the report's 17 s of CPU.

| Cause | Change |
| --- | --- |
| A predicate on a computed value was assumed to keep 10% of rows; the real one keeps about 0.1% | Assume 3%. Erring low is the safer error, because the build side is measured before it moves and also filters the probe side's scan. |
| Every probe row cost the same | A row that the runtime filter drops costs 0.3 of a probe. |
| Parent and child tables were each filtered to one draw, and independence made their join 41 times too small | A filter also shrinks the distinct count of columns that have at most 10 rows for each value. |
| Duplicate build keys cost nothing extra | They cost twice as much as unique ones. |

Capping a key's domain at the larger input's row count, and the penalty for duplicates, came first. With real statistics
both plans stayed wrong. The other three changes were made together and gave the intended plans at 2 million tickets, so
their separate gains are not measured. The constants are judgements, not calibrations.

**Not tried.** Evaluating opaque predicates on a sample would replace the 3% guess with a measurement, but would tie
plans to parameter values.
