# Rounds to all nodes

## Problem

A snapshot, a commit on all fragments, a new configuration, a silence report and a pin each made one node send to every other. On a one-core
machine a request and its answer cost about 0.5 ms, so a round to 256 nodes took about 130 ms, during which that node's purchases waited.
The close of a draw holds a lock that every purchase needs for two such rounds.

An [earlier decision](node-count.md#not-changed) had rejected a tree, because a relay may be the node that has failed.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Depth | Two hops with √N groups: 32 requests in sequence at 256 nodes, and 64 at 1,000. | The query tree. Each further level adds a node whose stall delays the round. |
| What a relay does | It forwards each request once and bundles the answers. To the protocols it is a network that delays, reorders or loses, so their models are unchanged. | Sub-coordinators that combine votes and timestamps. They would save bytes, which cost little here, and need their own recovery. |
| Who relays a request | The primary of one of the round's fragments. The round waits for that node anyway, and the router already abandons a deposed one. | Dedicated relays, which add nodes that can fail. |
| Retries | Direct. | Through a relay again: the first attempt may have failed because of it. |
| Which member | Always the same, so that its code and connections stay warm, and the next one after a lost answer. | A random one. |
| A failure inside a group | Sent at once, by itself. | With the others, which may be waiting for the locks of the transaction that caused it. |
| A dead relay of a one-way message | The next member takes over after 25 ms without a confirmation. A configuration is repeated through other relays after 400 ms. | Two disjoint trees, which double every node's messages. |

A direct abort can overtake a relayed request. That is safe, but a paused relay would then lock its whole group for the grace period. So a
primary remembers the last 1,024 aborts that found no participant.

## Gains

Messages that the busiest of 256 simulated nodes sends in one second, of which 80 are heartbeats:

| Work | Direct | Relayed | And no probes without a waiter |
| --- | --- | --- | --- |
| A snapshot after a write | 588 | 111 | 114 |
| A commit on all fragments | 339 | 109 | 111 |
| The same, held up for 900 ms | 1,093 | 871 | 129 |
| A failover | 771 | 327 | 327 |

The third row was a surprise: every prepared fragment probed the gateway every 280 ms, as they also do while the slowest fragment validates a settlement. Those
probes serve hedged purchases, so transactions on ten or more fragments no longer get them. What remains of a failover is prompt heartbeats, as on 16 nodes.

On 64 warm one-core machines with 3,760 purchases/s, twelve updates of the open draw's row took 37 to 66 ms, and the slowest purchase beside them 82 ms. The direct version was not timed there.

The simulator's random faults pass 1,000 seeds with every round relayed.

## A failover during a large write

With 43 needless failovers in 3.5 minutes on 256 machines, a settlement of several seconds was likely to meet one, and then ran again in full.

| Option | Verdict |
| --- | --- |
| Log open transactions, so that the next primary restores them | The scan and its writer are on the deposed node, so the work is still lost. |
| A statement for each fragment | 256 plans from the gateway, and no shared tree. |
| **The deposed task counts its rows and drops them; the gateway enlists the new primary and runs the plan again on that fragment alone** | Chosen. It costs nothing without a failover. |

It is safe by construction: the lost participant fails the commit unless the gateway replaces it, and the gateway replaces it only just before
the repetition. `WriteFailoverTest` shows it on real processes. Its gain in time was not measured. A node that dies still aborts the statement.

## Background rounds

The first collector of [session fences](../docs/protocol.md#fencing-a-session) read all fragments at once, five minutes after a node began to serve. On 256 one-core machines,
event loops were late by 100 to 200 ms at that time. A collection also made every node probe every other. Five times, all nodes stalled together, and 1,300 to 3,200 purchases took over 190 ms.
Sixteen machines showed nothing, and a healthy night ends before the five minutes.

The probes cannot be relayed, because each must follow the earlier requests on its own connection. Nobody waits for them, so they now go out 50 ms apart, and concurrent collections share a round.
The next night sold for almost five minutes, beginning about ten minutes after the start, and had no such stall. It did not sell during the first collection.
