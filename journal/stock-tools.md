# Stock tools

## Problem

pg_dump, Flyway, Liquibase, Hibernate, SQLAlchemy, pandas, asyncpg and knex all failed on their first statements. Fixing one error at a time would
have cost a build for each. So each tool's test was first run on PostgreSQL 15 with `log_statement=all`. That gave 361 distinct statements, from which the
missing tables, columns, functions and syntax were read at once. Replayed on the first build, their catalog queries lacked only `pg_range`.

## Object id types

`oid` had been an alias of `bigint`, and a cast to `regclass` gave a number or a name, depending on its operand. That could not be kept:

- asyncpg looks up types with an `oid[]` parameter, and decodes `"char"` as bytes.
- pg_dump parses `indkey` as numbers separated by spaces, and subscripts a `name` from 0.
- One Liquibase query both compares `regclass` values with OIDs and prints them.

| Representation of `regclass` | Result |
| --- | --- |
| An OID, which the output looks up | Rejected. Every codec, array output, `format` and `COPY` would need a catalog, on every node. |
| An OID, which the analyzer casts to text at the top of a plan | Rejected. `concat` and arrays would print numbers. |
| The OID followed by its name | Chosen. Only the cast reads the catalog, and byte order is OID order. |

## Distribution in a dump

pg_dump has no place for a `DISTRIBUTED` clause, and without it a replicated table silently becomes a distributed one.

| Carrier | Why not |
| --- | --- |
| A storage parameter, an access method, a tablespace or a security label | PostgreSQL refuses the dump. |
| A SQL comment in the primary key's definition | pg_dump builds that text itself, and not every table has a key. |
| The table's comment | It belongs to the user, and arrives after `CREATE TABLE`. |
| A `CHECK` that is always true | Chosen. It is inside `CREATE TABLE`, shows in `\d`, and survives a dump of the PostgreSQL copy. Reflection tools see one more constraint. |

## Views in a dump

A view is stored as its source text, and a dump restores with an empty search path. Printing views from their plans would have needed a second SQL dialect
in the code. Instead the analyzer reports where the text names relations, and only those names are replaced. If analyzing the text with today's columns
gives another plan, as after `ADD COLUMN` under `SELECT *`, the table is replaced by a subquery of its original columns.

## Advisory locks

Flyway takes a lock on one connection, leaves that idle, and migrates on another. So the lock must exclude by itself, not through its transaction's commit.

| Design | Result |
| --- | --- |
| A key lock of the transaction | Rejected. An older transaction wounds its holder, a waiter preempts it after 30 s, and a failover drops it, all unknown to the second connection. |
| A row with a lease | Rejected. A paused holder would overlap its successor, and safety must not rest on clocks. |
| A row that names a claim in its gateway's memory | Chosen. Release is local and immediate, and a restart of the gateway frees its locks. |

The cost is that a lock is refused while its holder's node is down. Waiters poll, so they are not served in order.

## `set_config`

pg_dump calls it with a `FROM` clause, and asyncpg beside another function. The special case for a select list of only such calls was removed. It now runs like
`pg_cancel_backend`, in a dataflow on the gateway, so a transaction that calls it does not commit in one exchange. `SET` still does.
