# The catalog cache

## Problem

A statement through any node must see all DDL acknowledged before it began. A purchase cannot afford a
round trip to check that, and DDL must not wait for a dead node.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Read the catalog before each statement | One more round trip for each purchase. |
| Leases, with DDL waiting until they expire | Safety would rest on clocks. |
| Version checks alone | Correct, but the first use of a changed table inside `BEGIN` would fail with 40001, since such a transaction cannot be repeated unseen. |
| Version checks, plus best-effort invalidation | Chosen. |

## Design

- The catalog is a replicated table, so a statement reads the rows of its relations on the fragment
  that it visits anyway. A mismatch is a 40001 of its own kind, after which the session reloads the
  catalog and repeats the transaction.
- A committing gateway invalidates every node's cache and waits up to 1 s. A node that misses this is
  slower once, never wrong.
- Whatever has no version check reads the catalog anew: analysis errors, DDL, COPY, plain EXPLAIN and
  system tables. A Describe on a node that missed the invalidation can still be stale; the Bind or
  Execute that follows then fails or repeats.
- Versions and table ids come from one counter that a rollback does not rewind. So an uncommitted
  definition never shares a version with another, and plans made inside a DDL transaction can live in
  the shared cache.
- Row locks do not stop a view from being created between the analysis of `DROP TABLE` and its lock.
  Locking the whole catalog would serialize all DDL, so DDL looks for new dependent views after it has
  its locks.

## What failed

A gateway first read and locked the catalog only in its own fragment. When that fragment was lost, the
gateway refused statements on fragments that were serving. `CopySelector` now skips fragments without a
live copy, and a catalog read moves on after 57P03, since a live node may hold an empty or old copy.

`ALTER TABLE ... ADD PRIMARY KEY` always ended in 40001, which `pgbench -i` exposed. It copies the old
table, and that scan checked the old version against the catalog row that the same transaction had just
replaced. The load of DDL now has no version check, because its relations are already locked.

A DDL transaction in doubt, whose deciding fragment had lost both nodes, stopped writes on every other fragment for 20 s in
the promise check. Any COPY or DDL invalidates the cache, and the reload met the in-doubt row and was refused. A refused reload
now falls back to the applied rows. That is as safe as a missed invalidation, and the version check still refuses the one table.
Statements that read the catalog anew stay refused, since the transaction may have been acknowledged. Keeping the last cached
catalog instead would have left a gateway that had none, or an outdated one, without service.

## Reading in pages

One call read every row on the event loop of a primary, which took 170 ms with 1,300 views. A counter of changes would
avoid the read, but its row lock would serialize all DDL. The catalog is now read in pages of 128 rows, which bounds each
call and leaves the total work as it was. Pages from different moments could show half of a DDL transaction, so a read of
several pages counts only if it equals the previous one. A change to a large catalog therefore costs two reads. The pause
with pages was not measured.
