# Keeping a brief slowdown from becoming a lasting overload

## Problem

At 15,000 purchases/s on 8 nodes, a stall of a few hundred milliseconds could leave the cluster saturated for the rest of the
run. Once all 2,000 terminals have a purchase outstanding, latency is at least 2,000 / 15,000 s = 133 ms. That is above the
50 ms hedge delay, so every purchase was sent twice and then read back, which more than doubles the work.

## Options

| Option | Assessment |
| --- | --- |
| No hedging | A paused gateway then costs its terminals the whole attempt timeout. |
| A budget of hedges for each terminal | A terminal that has spent it misses the 200 ms limit in a real failure. Not built. |
| A hedge delay of at least three times the terminal's average latency | Built. It stays at 50 ms while the cluster is healthy. |
| A lower OS priority for query threads | Not built: the guest was only about 70% busy during the report, so priority had nothing to arbitrate. |
| Throttling queries by the event loop's lateness | Built, as `AdmissionController`. |

## Result

Before, at commit 520b368, one of two runs collapsed and the other had a p99 of 644 ms, on a host that was stealing CPU time.
After, at bd5254b, three of three held the rate, with a p99 of 149 to 316 ms. Early lock release landed between those commits
too, so the gain of each of the three changes by itself was not measured.

## A tighter target failed

A commit waits for an event loop about seven times, so a target of 1.2 ms instead of 4 ms looked right. With
`--nodes 8 --tickets 100000000 --rate 15000 --terminals 2000 --fault kill`, three alternating runs on 32 cores:

| Target | Report | Purchase p99 | Maximum | Over 200 ms |
| --- | --- | --- | --- | --- |
| 4 ms (f9faf8a) | 3.7, 3.6, 3.0 s | 491, 316, 285 ms | 922, 768, 596 ms | 7,067; 2,300; 1,502 |
| 1.2 ms (60923c5) | 5.5, 4.2, 3.8 s | 828, 330, 401 ms | 1,829, 635, 866 ms | 21,033; 3,851; 5,422 |

The report got longer and purchases no faster, so the target is 4 ms again. Queries are not what makes the loop late here.
Sales alone keep each loop at about 70% of a core (about 370 µs a purchase, a third of it in system calls, the rest spread
flat), and the dead node's neighbour takes over a second primary. The next step is less work on that one thread: client
sessions on their own loops, and fewer copies of each receipt.

## Shedding load at the gateway

| Signal, compared on paper | Assessment |
| --- | --- |
| A fixed number of outstanding transactions | Waiters for one hot row would use it up, and shut out everyone else. |
| The age of the oldest request that no later one has overtaken | Ignores lock waits, but a read overtakes writes that wait for a slow disk. |
| Many outstanding, and most recent answers late | Built, for each fragment, as `LoadShedder`. |

That alone failed. Two nodes on four cores, 6,000 pooled connections, no receipts, no retry of refusals, a quiet machine, one run
of `bench capacity --rates 15000,25000,60000` at commit e9f7a16:

| Offered per second | Committed | Refused | p99 of commits | p99 of refusals |
| --- | --- | --- | --- | --- |
| 15,000 | 15,138 | 18 | 66 ms | 19 ms |
| 25,000 | 15,704 | 9,451 | 283 ms | 71 ms |
| 60,000 | 1,790 | 33,165 | 2,380 ms | 1,785 ms |

A refusal still needs a read, a Bind and a write, about half the loop's time for a purchase, so refusing twice the capacity takes
the whole loop. Worse, each pass of the loop served thousands of ready clients and each other node only once, and a commit needs
several passes. `ClientEventQueue` now runs 32 client events in a pass. When the loop itself is the limit, the excess then waits,
bounded by one batch for each connection, instead of being refused at the expense of commits.

With two nodes on two cores of a busy machine and 3,000 connections, one run each and not alternating, offering 10,000, 20,000 and
40,000 a second committed 2,813 and 5,920 before (the third did not finish), and 6,032, 9,832 and 12,338 after, while the
compiler was still catching up. So goodput no longer falls with the offered load, but the refusals are then not quick: their p99
was 2 to 3 s from the scheduled time, which includes the wait for a connection of the pool.

## Quick refusals at a saturated gateway

A standing queue is recognized by its delay, as in CoDel: over 50 ms for 500 ms on end. A 100 ms failover at 70% load leaves a backlog
that stays over 50 ms for about 120 ms, so it refuses nothing. The hard part was the cost of a refusal. At three times the load there are
two for each commit.

Two nodes on four cores, 30,000 purchases/s offered with receipts, where about 9,000 are sustainable. One run each on a busy machine:

| Refusal | Connections | Committed | Refused | p50 of commits | p99 of refusals |
| --- | --- | --- | --- | --- | --- |
| By the session, of requests that have waited 10 ms | 2,000 | 4,630 | 17,985 | 4,641 ms | 6,357 ms |
| The same, with the sockets on their own thread | 4,000 | 6,279 | 22,142 | 1,149 ms | 1,423 ms |
| On that thread, without decoding, while 64 requests wait | 4,000 | 10,031 | 20,288 | 95 ms | 981 ms |

The first guess was 3 µs for a refusal by the session, plus its write. It took about 50 µs of the loop, a third of a purchase. Much of that
is the two system calls, since on loopback a write also wakes a sleeping client thread. The rest is copying 6 KB and walking a session
that is out of cache. When refusals cannot keep up, the generator's own queue grows, which is what the seconds above are.

So the common refusal touches no session. `SessionLink` knows that the session is idle after a keyed transaction, writes the error, and skips
to the Sync. The session's refusal remains for first transactions, simple queries and transaction blocks, and for the backlog at the onset.

| Option | Assessment |
| --- | --- |
| Refusing any request at the socket | A script would go on after its refused `BEGIN`, and an operator could not look at the node. |
| Moving a connection to the socket thread once it is refused | Netty can, but pending writes and timers make it delicate. Only many clients can build such a queue, so those beyond 512 start there. |
| Refusing arrivals by the age of the oldest request | It admits three times the capacity until that age is reached. The queue's length has no such lag. |

The first version still refused a `BEGIN` at the socket after a keyed transaction. That left no failed block, so statements pipelined behind its
Sync committed alone. A connection that has parsed `BEGIN` is now left to its session.

A node with one core has no second thread, so there the system calls of refusals still come out of the commits' time. That case was not
measured.

## Memory

Each session could queue 1 MiB of requests, so a few thousand pipelining clients could fill a heap. The queues of a node now share a
budget, beyond which a session with queued requests reads no more. Two further gaps were found by reading: a client could prolong a
transaction for ever with a request every nine minutes, and an idle session could keep 256 KiB of unread responses. `client_wait_timeout`
closes the first, and the idle timeout now covers the second.

## A node that has just started

Eight fresh nodes were offered 15,000 purchases/s by pgbench from their first second, with no ramp. 1,891 of the 10,326 purchases
of the first second took over 200 ms, at most 306 ms; then 31, then 1, then none. So the warm-up does not yet cover full load at
once. Planning of short statements has its own threads, so that a node that rejoins during a report does not plan behind it.

That became `bin/bench-cold-start`. With the longer warm-up of [failover-latency.md](failover-latency.md), three runs on a saturated
machine had maxima of 0.8 to 2.2 s. pgbench sends receipts as text, which the warm-up never did. With that added, and with fewer competing
threads, they were 95 to 937 ms. The two changes were not measured apart, and no run had a quiet machine.
