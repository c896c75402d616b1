# Access control without a cost for each purchase

## Problem

Plans are cached and shared by all sessions of a node, and a node's catalog is a cache that can miss an invalidation. A revoked
role must still be refused at once, on every path, and the check must cost a purchase nothing that can be measured. No speed
was measured for this decision; the options were compared by what they add to the purchase path.

## Options

| Option | Added to a purchase | Why not |
| --- | --- | --- |
| Trust the cached catalog | Nothing | A node that is unreachable during `REVOKE` would permit the role for ever. |
| One policy row, whose version every statement checks with its data | A row read and a shared lock in each fragment | Any `GRANT` or `CREATE ROLE` would make every plan stale, and fail a report that holds an older snapshot. One row also serializes all DDL that creates or drops a table. |
| Privileges inside the table's descriptor | Nothing | `GRANT` would change the table's version too, with the same effect on a report. |
| **A row for each role and each access list; a loss gives the table a new version** | A lookup in a small set | Chosen. |

Every statement already checks the versions of its tables together with their data. So a stale node gets the stale-plan error,
reloads its catalog, and then denies. A grant needs no version: a denial, like every error, is confirmed against a fresh catalog.
A change of a role touches only the tables on which it loses something. Members do not inherit `SUPERUSER`, so the comparison is made
with and without that attribute; otherwise revoking a membership from a superuser would leave its own members' plans valid.

The price is that a revocation looks like DDL to older snapshots, which get 40001 from those tables. Separate version counters for
snapshot reads would remove that, but would need a fresh read of the policy for each query. It was not built.

## Details that were not obvious

- Plan columns cannot say which columns a statement names. A `CHECK` constraint reads the new row, and `INSERT ... SELECT` reuses the
  source's columns, so both looked like reads of the target. `PrivilegeTracker` follows the fields that names resolve to instead.
- Grants and sessions refer to roles by id. A role that is dropped and created again inherits nothing, and a grant that races with
  `DROP ROLE` is harmless, so roles need no locks on each other.
- `DROP TABLE` compares and deletes its access list's row even when there is none. Otherwise a concurrent first `GRANT` would outlive
  the table, and apply to the next one of that name.
- A login reads the version of one catalog row. Reloading the whole catalog for each login would push the node's purchases off their
  fast path during a burst of reconnections.
- Importing a snapshot reloads the catalog, because version checks at an old snapshot cannot see a later revocation.

## A role that blocks its own revocation

A write holds a shared lock on its table's catalog row, and a change of one's own password an exclusive lock on the role's row. An older
transaction could keep either for ever. Capping `lock_preemption_timeout` would not help, because a running statement is not idle. So a change of access
takes a priority below every timestamp. One such level was not enough: the role could take it first, by changing its own password. There are
four, by authority, and within one the later change wins.

## Imported snapshots

Signing the identifier with the exporter's role would have stopped imports by other roles altogether, including useful ones. Instead the importer
needs its privileges at the snapshot too. That also makes a forged identifier useless. As in PostgreSQL, a transaction's own snapshot is not restricted.
