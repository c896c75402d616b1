# Monitoring and the console

## Problem

Any node must show the whole cluster, most of all when it is degraded, without costing sales anything.

## Options

| Option | Verdict |
| --- | --- |
| Nodes write their state to a table | It fails exactly when fragments do. |
| Gossip, or load in the heartbeats | It costs all the time, and burdens the failure detector. |
| The browser asks every node | 1,000 TLS connections and logins. |
| One node asks the live nodes when someone looks | Chosen. It uses no replica, and costs nothing while nobody looks. |

The fan-out is flat: N small requests from the one node that serves the page, shared by its browsers, at most 250 a second. A tree would
spread that, but a dead inner node would hide its subtree. Each node turns its counters into rates once a second, so a request
only copies them. Latency travels as 100 fixed buckets, because percentiles of different nodes cannot be merged.

On a node of a three-node cluster, 1,568 requests in 8 s added 0.48 s of CPU time and 160 kB of answers to the idle level: 0.3 ms
and 100 bytes each (one run, on a loaded machine, before the code was fully compiled). That figure is why the rate is limited.
No real cluster of 1,000 nodes was measured; the browser test of that size uses invented reports.

A purchase pays three clock reads and one counter. Sessions are listed off the event loop, from unsynchronized fields that hold
only immutable values, in pages of 500.

The system tables first read the catalog for every statement, which fails when no fragment serves. They now read it only when a
table needs it.

`pg_cancel_backend` is an ordinary function, so that it works in any expression. Functions see only serializable values, so the
session leaves a callback under a random key in its own process. The alternative, a special form like that of `set_config`,
would not run `SELECT pg_cancel_backend(pid) FROM pg_stat_activity`.

## What the screenshots changed

- Coloring whole nodes amber when they cover for a failed one turned all of an 8-node ring amber. Now only the added share is amber.
- At 1,000 nodes, one fill for each sector left a moire pattern, even with overlap. One path for each color does not.
- A dead node among 1,000 is a third of a degree wide, so it gets a needle and a label.
- Progress was the mean over nodes, and showed 91% for a query that would never end on its gateway. It is now the slowest node's.
