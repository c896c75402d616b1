# Sessions without threads

## Problem

A node holds thousands of mostly idle terminals, and a purchase should cost about 100 µs of CPU over
all nodes. Its statements arrive as Bind, Execute, Bind, Execute, Sync, and must reach their fragment as
one message. The protocol, however, answers each message in order and stops at the first error.

## Options

Only the third was built, so there is no measured comparison.

1. **A virtual thread for each connection, in blocking style.** The simplest code. Every purchase would
   change threads twice, and would wait for a carrier thread behind CPU-bound queries.
2. **The same, with a separate fast path** that recognizes a whole keyed pipeline on the event loop.
   That needs two implementations of Bind, errors and retries, and leaves `BEGIN ... COMMIT` on the slow
   one.
3. **One state machine on the event loop.** A step returns a future; only planning, dataflows, COPY and
   DDL take a virtual thread.

## Design

- The session runs ahead of keyed statements. It answers later Parse and Bind messages into a queue,
  and inserts the results when they arrive. Running ahead has side effects: after a failed statement,
  PostgreSQL would have skipped a later Parse, and the client may use that name again. So prepared
  statements have an undo log.
- The same undo gives transparent retries: drop the unsent responses and queue the same steps again. It
  covers stale plans, multi-statement queries and a `BEGIN` that arrives with its first statement.
- The first draft flushed the keyed statements inside the step that needed their results. That could
  not express a statement that the keyed executor declines at run time, such as a large key range,
  because its rows must stream. Flushing became an action of its own, which can put steps back.
- Long results continue through queued steps. Chaining one future for each chunk would keep the whole
  chain in memory.

## Evidence

- JFR on one of four nodes, sampled every 2 ms for 10 s, offered 6,000 purchases/s: 151 of 1,964 Java
  samples (7.7%) were in sessions and the protocol. The machine was overloaded by other work (load
  average 114) and the rate was not held, so only the share is meaningful.
- 5,000 connections with 10 prepared statements each raised the live heap from 11.8 to 39.3 MB, and the
  thread count from 53 to 54.
- Random message sequences against PostgreSQL 15 showed one wrong guess: a finished write with
  RETURNING can be executed again, and yields no rows, while one without fails with 55000. Random COPY
  data showed that PostgreSQL reports a bad value before a missing field of the same line. After both
  fixes, 200 seeds of each generator gave equal replies. The COPY generator avoids NULL keys, since with
  two bad lines the servers may report different ones.

## Later

[gateway-cost.md](gateway-cost.md) continues this entry, with a fast path after all and with sockets on
their own threads. [true-answers.md](true-answers.md) removes that path again.
