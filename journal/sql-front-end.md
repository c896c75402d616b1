# The SQL front end

## Problem

Lepanto must accept ordinary PostgreSQL, give PostgreSQL's types and errors, and refuse everything else by name. The
parser and analyzer are our own, so they need an oracle that we did not write.

## Parser

Recursive descent with precedence climbing, over a token array. The one real ambiguity is a run of opening parentheses,
which can start an expression, a join or a query. Backtracking would be exponential in the nesting, so the lexer pass
records each parenthesis's partner, and the parser looks at the token after the partner to decide.

Special syntax is reduced in the parser the way PostgreSQL reduces it (LIKE to `~~`, BETWEEN to two comparisons). That
gives PostgreSQL's column names and error messages with no extra code.

**Wrong guess: one depth limit of 400.** The test that nests `ARRAY[` overflowed a default 1 MB stack below that limit,
because one level of nesting takes about 14 frames. A left-deep chain such as `a + b + c` takes no parser stack at all,
but does take stack in every later pass. So there are two limits: 120 for nesting, and 300 for tree height. A test
deepens nine kinds of statement until they are refused, and runs every stage on the way.

That test also found that EXPLAIN formatted the arguments of a function twice at each level, which is exponential: it
did not finish in ten minutes. A million-node budget in the analyzer bounds the constructs that really do repeat an
operand (BETWEEN, NULLIF, views).

## Lowering instead of operators

Several features have no operator of their own, so that they are parallel, and spill, for free:

| Feature | Lowered to | Cost of that choice |
| --- | --- | --- |
| `ON CONFLICT` | An anti-join or left join with the target, then an ordinary write | Relies on serializable isolation for races |
| `UNIQUE` | A second write, to a hidden table whose primary key is the unique value | Two fragments for a key that lacks the distribution key |
| `DISTINCT ON`, `UPDATE ... FROM` | `row_number() = 1` | A sort for each partition, unless keys prove it needless |
| Grouping sets | One copy of each row for each set | A placeholder row for each empty set, and a filter on every aggregate |
| Adding a constraint | Copying the table into a new one | Slow for a large table, but the write path does all validation |

The design first required every unique constraint to contain the distribution key. With the hidden table that
restriction buys nothing but locality, and it would refuse `(id PRIMARY KEY, email UNIQUE)`, so it is gone.

A table without a primary key needs a physical key. A random UUID needs no coordination between gateways, at the price
of 16 incompressible bytes a row. Physical keys cannot be NULL, so such a table cannot be placed by a nullable column.
A hidden `coalesce(column, 0)` key would honour the clause, but would put all NULLs on one node and still not let the
optimizer prove co-location; the table is placed at random instead, with a notice.

## Evidence

Expected results in the SQL scripts are recorded from PostgreSQL 15, never from Lepanto, and a test replays them on
PostgreSQL. A mutation fuzzer checks that every mutant of 16 statements gives a well-formed plan or a SQLSTATE.

A first sample of the sqllogictest corpus, 181,128 queries of its `random` and `select` scripts, gave no wrong answer and
two errors that PostgreSQL does not give. Both were an overflow or a division by zero beside a NULL constant: PostgreSQL
folds the whole operator to NULL first. The simplifier now does the same.
