# True answers from sessions and the terminal client

## Problem

A history check at a870af9 found three untrue answers. Of 23 inserts that ended with 57P01, 22 had committed. A purchase that the client
reported as rejected committed after a top-up, from the socket of a paused node. And pgjdbc committed half of a purchase at a Sync of its own.
Sessions had two paths with nested retry loops, and no simulation covered either.

## One session path

| Option | Result |
| --- | --- |
| Keep the gateway's retry loop for keyed batches | The session still needs its own for everything else, so two policies remain. |
| Keep only the session's loop | Chosen. It keeps the transaction's priority. Its 5 s begin with the first attempt, so a keyed lock wait ends after 10 s, cached or not. |
| Begin the 5 s with the first attempt for dataflow statements too | A long update would never get its second attempt. For these they begin at the first failure. |

`KeyedPipeline` commits in one exchange whenever the next step is a Sync or a `COMMIT`. That step then runs as usual, with nothing to send.

Cost, cab86ac against 6958d38, alternately after one warm-up run each: `bench capacity --rates 3000,60000 --connections 64 --receipt-bytes 200
--seconds 7`, with two nodes of 1 GiB and the client on the same four cores, no throttles, and a disk that other work kept busy.

| | Before | After |
| --- | --- | --- |
| Saturated purchases/s | 8,588, 5,766, 5,209 | 7,183, 4,311, 7,167 |
| Server CPU when saturated, µs a purchase | 215, 224, 220 | 250, 432, 253 |
| p99 at 3,000/s, ms | 9.8, 15.4, 13.7 | 53.6, 399.9, 22.4 |
| Server CPU at 3,000/s, µs a purchase | 580, 553, 545 | 538, 487, 509 |

The rows disagree, and the warm-up pair had the opposite order (8,001 against 8,710 a second; 235 against 219 µs). These runs do not rule out a cost.
On a quieter machine the deleted path had [gained 3 µs in 340](gateway-cost.md).

## A session that ends during a commit

| Option | Result |
| --- | --- |
| List 57P01 as an unknown outcome | 25P03, 08P01, 53200 and 54000 can also close a connection behind a commit, and an idle session's 57P01 would lose its meaning. |
| Delay the termination until the outcome is known | It can take 15 s, and a driver still reports the error for a `COMMIT` whose Sync was not answered. |
| Send 40003 from the start of the commit to the next ReadyForQuery | Chosen: one rule for every cause. |

The coordinator also took any error of the decider but a lost connection for an abort, even one in encoding the answer. It now asks the decider's log.

With six psycopg writers under 60 rounds of terminations, 60 of cancellations and one SIGTERM, none of 171 answers 57P01 or 86 answers 57014
had committed, and all 166 answers 40003 had.

## A delayed attempt

These options were weighed by reasoning, and only the last was built.

| Option | Result |
| --- | --- |
| Report `UNKNOWN` | True, but every rejection during a pause becomes a failed purchase. It remains for servers without a fence. |
| Always commit in a second round trip | A stalled terminal holds locks, and a delayed `COMMIT` is still in doubt. |
| A cancellation row under the purchase's key | The library does not know the user's tables. |
| A deadline in each attempt | Safety would rest on clocks. |
| Fence the whole gateway | It aborts other terminals' purchases, and any role could cause that. |
| Fence one session with a row on each fragment | Chosen. Locks, replication and recovery are those of any row, so the commit protocol is unchanged. |

A purchase pays one locked read of an absent key in the message that it already sends. A fence costs one commit on each fragment, and is needed only
if a rejection meets an unanswered attempt and the key is absent. With the gateway paused, such a rejection took 179 and 182 ms on three local nodes,
80 of them the hedge delay. Fence rows were at first never deleted, since nothing bounds the delay of a request. Only a role that can write, and so could fill a disk anyway, may add them.
Three ways to bound them were rejected on paper:

| Option | Drawback |
| --- | --- |
| Delete rows after some time, or beyond some count | `REJECTED` would rest on a bound on delays. |
| A fixed number of slots, each fencing all tokens up to its highest | One client with high tokens could stop every terminal of its role for good. |
| Tokens that the server issues and that expire | Sound, but every driver's recipe needs a renewal, and one forward clock jump expires all connections at once. |

Two more were rejected later. A generation number in each request would cost every purchase a second catalog read. Changing every table's version
would invalidate delayed requests for free, but would abort a running load.

`FenceCollector` needs no bound on delays. Each node ends its fenced sessions, waits for its open commits, and then gets an answer from every node.
Messages between two nodes arrive in order, also across a restart, so no request of those sessions remains, and the rows can go. A purchase pays nothing.
A collection costs N² small messages, and runs only after a fence. The session simulator collects after 20 ms, which is less than its delays.

## The driver's Sync

`QueryExecutorImpl.flushIfDeadlockRisk` sends a Sync once it expects 64,000 bytes: 250 for a statement, or all of them for a described statement with
a column of unbounded width. The split therefore appears only on a statement's second use.

| Option | Result |
| --- | --- |
| Autocommit off | Chosen for arbitrary code, which may also run several calls or return false. It needs a second round trip. |
| `BEGIN; ...; COMMIT` around every purchase | Each refusal needs a `ROLLBACK`, and a node cannot refuse a block unread in an overload. It is the recipe for other drivers. |
| An interface that hands over the whole text | Chosen for purchases. The client omits the block only if the driver cannot divide the text. |

## Refused purchases

A terminal waited 30 s behind a purchase for an unavailable fragment. Giving up at the first refusal would fail purchases in every short outage, and
retrying all refused ones at once would multiply the load by about 50. So they continue in the background, one at a time for each refusal.

## Simulation

`SessionFaultTest` catches each of five planted bugs within 12 seeds. Planning runs on real threads, so the simulation stands still for it, and has no dataflow.
In its first 320 seeds it found no untrue answer, but one read that waited for a 15 s request timeout after a single power loss. A response to a
restarted node can leave on the connection to its earlier process, and only the sender learns of that failure. It now tells the requester.
