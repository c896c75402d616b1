# What grows with the node count

## Problem

The target has 256 one-core machines, on which a packet costs about 100 µs of the only core. Work of one message for each peer then takes
25 ms, and at 1,000 nodes 100 ms. We read every loop over all nodes, counted messages in the simulator, and ran 64 and 256 processes with TLS
on one machine. [Node count](../docs/node-count.md) has the resulting counts. Unless a figure is called measured, it is arithmetic.

## Findings

| Finding | How we knew | Change | Its own gain |
| --- | --- | --- | --- |
| The first report and the first purchases opened N squared TLS connections | Measured: 608 descriptors on each of 256 nodes after the start | `ConnectionOpener` opens them in the background | No handshake on a request's path; not timed |
| Query traffic had one connection for each direction, so each message got its own TCP acknowledgement | Reading | One connection for both | A fifth fewer connections; packets not counted |
| Any heartbeat that was 420 ms late, among 65,000 pairs, aborted every query | Reading | A distant node's heartbeat may be a whole interval late. Neighbours still report silence after 420 ms. | Not measured |
| A tick visited all N peers | Reading | It visits four distant ones | |
| A starting node began all its handshakes at once, and gave each 10 s | Measured: 256 starved nodes were not all in sync after 280 s. Repeated handshakes are our reading of it. | First contacts are paced, at most eight data connections are unfinished, and the timeout grows with N | Not measured again on 256 processes |
| Each fragment that had prepared probed the gateway every 30 ms, and aborted the commit after 50 ms of silence | Reading: 8,500 probes a second at 256 nodes, which is more than one core can answer | Those timeouts grow by 1 ms for each fragment of the commit | Measured: a commit delayed for 900 ms costs its gateway about 1,450 messages on 1,000 nodes |
| A long snapshot was renewed on all nodes in one burst, every 2 s | Reading | 32 nodes every 50 ms | |
| Every repartition and large broadcast cost each node N offers, grants and chunks | Reading: about 25 such exchanges in a report | Two hops through a grid | Measured: see the counts |
| A busy core looks like a slow link, which shrank chunks to 8 KiB, and so made the core busier | Reading: 14,000 chunks for the largest exchange | A chunk is 2 ms of the measured rate, from 8 to 64 KiB | Not measured alone |
| A control connection gave up after a second even under a suspicion timeout of 10 s | Measured: a load over 8 Mbit/s links caused failovers, twice in four runs | It waits as long as the timeout | |

## Two hops

Whether an exchange is small is not known before it ends, and agreeing on it would cost a round. So full chunks always go directly, and only
what is left for each destination at the end goes through a relay, without being decoded. A small exchange consists of nothing else.
A broadcast through the grid needs no extra bytes at all, since each node still receives each row once.

The first version relayed the remainder of every stream. On slow links that adds half a chunk of traffic for each peer, to save one
message in many. Now only streams of up to two chunks are relayed. The first version also let two senders have offers open at once, which
an existing test caught.

## Plans at 20 billion tickets

We took the plans from `EXPLAIN ANALYZE` on 64 nodes and applied the rules of `JoinExecutor` to the target's sizes, for one of 256 nodes.

| Input | Expected treatment | Size on a node |
| --- | --- | --- |
| 20,000 retailers | Broadcast | 1 MB |
| 1 million watched players | Never broadcast. A shared filter, and the matching purchases are repartitioned. | 2 MB of filter, about 160,000 rows |
| 14 million combinations of the previous draw | Too large for a broadcast or a shared filter | 55,000 groups; 2 million probe rows sent |
| Winning tickets and prizes | Co-located | 250,000 rows written, none sent |
| 100 million players | Repartitioned, unless pruned first | 390,000 groups; up to 15 million rows sent |

None of these grows with N except the shared filter, which is limited to 16 million keys.

## Running 256 processes on one machine

256 nodes with 160 MB of heap take about 65 GB and all 32 cores even when idle, because every wake-up finds cold caches. Draw night was
verified on them, but its times say nothing: the report on 10 million tickets took 102 s.

## Not changed

A snapshot, a write to a replicated table and a new configuration still go from one node to all. A tree would put a relay, which may be
the failed node, on the path of a commit and of a failover. By the packet cost above, closing a draw blocks that draw's purchases for
about 130 ms on 256 one-core machines, and for about half a second on 1,000. [Relays](fan-out.md) have since replaced that.
