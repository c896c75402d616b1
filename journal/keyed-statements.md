# Keyed statements

## Problem

A purchase is a handful of inserts, a read of a replicated row and sometimes an update. Its budget is
about 100 µs of CPU over all nodes, and it may touch only the fragments that it writes. A dataflow takes a
cluster-wide snapshot, so it cannot serve that at any speed.

## Options

These were compared on paper; only the last was built.

- **A recognizer for each statement shape** (insert of values, update by key, and so on). Upserts,
  UNIQUE indexes, `INSERT ... SELECT` from one row and lookups in joins would each be a new shape.
- **The vectorized operators on the event loop.** They block and account memory, and a batch of one row
  gains nothing from them.
- **A chain of row steps**, fed by rows that the gateway computes. A scan is a lookup from one empty row,
  an IN list is one gateway row for each candidate, and a join is another lookup. The planner tracks for
  each column an expression that the gateway can evaluate, and accepts a plan if every distribution key has
  one. ON CONFLICT and UNIQUE needed no step of their own.

Volatile defaults decided the split. A generated uuid must be known before routing, and every copy of a
replicated row must get the same one, so the gateway evaluates whatever it can and sends values. As a side
effect, inserts that differ only in their literals share one program.

Programs are cached under a content hash, not under a gateway's own id. With 256 gateways, ids of their own
would send each program 256 times to each node.

A prefix can hold any number of rows, and the plan cannot know. So a fragment may decline a statement, always
before that statement writes. In an open transaction no write travels behind a statement that may be
declined, because it could already have run on another fragment.

## Measurement

One purchase of three tickets (four statements), from routing to decoded results, with the transaction layer
and storage replaced by stubs. Thread CPU time, three runs of 200,000 after warm-up, ZGC, on a shared
32-core AMD EPYC with a load average near 50.

| Receipts | CPU, µs | Request, bytes | Allocation, KB |
| --- | --- | --- | --- |
| None | 3.2, 3.2, 3.2 | 220 | 9.7 |
| 2,000 bytes each | 6.9, 6.4, 4.6 | 6,230 | 37 |

That is at most 7% of the budget, so rows stay boxed lists.

## What went wrong

- The first planner missed `ON CONFLICT DO UPDATE` with literal keys. The optimizer copies the literal into
  the scan, so the two branches of the new key had different origins: a column and a constant. A column with
  one fixed value now has that value as its origin.
- A VALUES list with a subquery arrives as a union of single rows, which the planner at first refused.
