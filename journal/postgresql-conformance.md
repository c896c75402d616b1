# Conformance to PostgreSQL

## Problem

Dates, intervals and templates were parsed by one regular expression each, and one function resolved every time zone name.
They agreed with PostgreSQL on the listed test inputs, and silently gave other values beside them: `'10:30.5'` became
10:03:00.5, and `SET TIME ZONE -5` meant +05.

## Decisions

| Subject | Choice | Rejected |
| --- | --- | --- |
| Date input | Tokens, whose meaning depends on the fields before them, as in PostgreSQL. | More alternatives in the regular expression, which cannot express that dependence. |
| Abbreviations | Joda-Time's names, with the JDK's offsets. | The JDK has no abbreviations. The system's zone files can differ between nodes. |
| `char(n)` | Stored values stay trimmed. An expression of mixed lengths has a type that carries its padding. | Keeping `n` through `coalesce(code, 'z')` would pad the literal. Letting `CREATE TABLE AS` store the padded type failed the backup test, since no DDL declares it. |
| Float variance | Youngs and Cramer's update. | Chan's update rounds the mean: 2.5000000049670534 for 2.5. |

The tokenizer costs about as much as the regular expression did: 500,000 values like `Jan 01, 2020 00:01` took 526 to 573 ms,
and 484 to 549 ms before. ISO timestamps that end in `Z` now bypass it, and take 45 to 51 ms instead of 553 to 620. The method is
that of regular-expressions.md.

## PostgreSQL's regression scripts

The scripts of the 18 branch ran statement by statement, in autocommit, on two nodes and on PostgreSQL 18.6. A statement that
Lepanto failed was rolled back in PostgreSQL. Of 52,378 statements, 5,597 were skipped: transaction control, EXPLAIN, roles,
server files and psql variables.

| Outcome | Before | After |
| --- | --- | --- |
| Same result | 10,338 | 10,864 |
| Same SQLSTATE, often because an earlier statement was refused | 11,783 | 11,874 |
| Lepanto gives 0A000, and PostgreSQL answers | 6,845 | 11,005 |
| Lepanto gives 0A000, and PostgreSQL another error | 9,922 | 11,682 |
| Both fail, with other codes | 2,130 | 289 |
| Only Lepanto fails, without 0A000 | 5,533 | 904 |
| Only PostgreSQL fails | 50 | 30 |
| The same rows, in another order of ties | 6 | 8 |
| Different result | 174 | 125 |

In 10 of the 125, Lepanto gives the branch's expected output, and 18.6 does not. The others depend on row order, random values or the
user's name, or are listed in docs/sql.md, docs/functions.md and docs/transactions.md: catalog contents, the isolation level, `name`, `oid`, `"char"`, negative zero,
the last digits of floats, and one back reference. Of the 904, 733 name a catalog or a `pg_` function.

807 zone names, abbreviations and offsets were compared in 28,780 statements. From 1970 on, the offsets of regions differ only for seven names
in western Canada and Morocco, whose rules changed between the JDK's database (2026a) and PostgreSQL's (2026c).
