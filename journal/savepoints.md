# Savepoints, cursors and lock_timeout

## Problem

SQLAlchemy sends `SAVEPOINT` when it connects, pandas streams through `DECLARE`, and asyncpg's pool sends `CLOSE ALL`. Until now any error
ended a transaction, and the code relied on that: whatever a failed statement still had in flight met a participant that no longer existed.

## Savepoints

Only the third option was built, so there is no measured comparison.

1. **Abort, and replay the statements before the savepoint.** It loses the locks, repeats volatile functions, and cannot replay a COPY.
2. **Copy each participant's write set at the savepoint.** pgjdbc's autosave sets one before every statement, which makes a long transaction quadratic.
3. **An undo log in each participant.** `SAVEPOINT` only increments a number at the gateway. Nothing reaches the replicated log before the prepare
   record except staged segments, which already had a discard record. So the commit protocol and failover are unchanged.

Undoing was the small part. After a cancellation, four kinds of work of the old statement can still arrive:

| Late work | What stops it |
| --- | --- |
| A request or a bulk writer on its way to a participant | It carries the old subtransaction id. |
| A run that waits for a lock at the participant | Its continuation compares the participant's rollback count. |
| The next step of an operation at the gateway | The rollback waits for these, and until then they fail. |
| The statement's worker thread, which an interrupt does not stop at once | The session waits for the thread's exit. |

PostgreSQL releases the locks of a subtransaction. Here a lock is also what protects a read, and a duplicate-key error is a read that the client has
seen. So exclusive locks become shared ones. Two reads had no record at all, since a failed statement never committed: the duplicate check of staged
segments, and a scan that failed on another node before the gateway had reached it. Both now count as scans of the whole table.

`SessionFaultTest` covers keyed statements. The simulator has no dataflow, so undone bulk writes were checked once on three real nodes: four clients for
60 s, with timeouts of 1 to 40 ms inside savepoints, one kill and one pause. Of 2,421 subtransactions 679 timed out; 787 transactions committed, and no undone row appeared.

The cost to other transactions, `09beda70` against `31864011`, alternately on three cores of a busy machine:

| Measure | Before | After |
| --- | --- | --- |
| CPU of two nodes for two pipelined inserts (pgbench, 64 clients), µs | 109, 129, 110, 162, 150 | 143, 122, 132, 143, 136 |
| Purchase p50 in a draw night of 3 million tickets at 500 a second, ms | 8.5, 6.4, 7.5 | 8.7, 7.2, 8.9 |
| Its purchase p99, ms | 51, 58, 57 | 53, 34, 56 |
| Its first report, s | 7.1, 5.6, 6.1 | 6.5, 5.7, 6.9 |

The noise is larger than any difference, so a few percent would not show.

## Cursors

A cursor is a portal that `DECLARE` has started. Starting it at the first `FETCH` was rejected, because the query must fix its snapshot and visible
writes at `DECLARE`. Its rows are thus encoded before the client has chosen a format, and pgjdbc changes that at the fifth `FETCH`, so a `FETCH` transcodes when it must.

A portal that had to finish early kept up to 64 MiB in memory. Its worker now spills, and afterwards replays the file through the same window. That is all that `WITH HOLD` needs.

A wrong guess was that suspended portals were already charged in full. Declaring 1,000 cursors over results of 40 MB each ended a node with a 1 GiB heap:
a task that ended or failed closed its account, while its portal still held up to five batches. Those are now charged to the session's worker, and the same
script fails with 53200 at about 200 cursors.

## lock_timeout

It travels with each request, and the supervisor that already bounds lock waits applies it. A gateway timer could not tell a lock wait from other work.
