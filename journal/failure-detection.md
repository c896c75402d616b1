# Failure detection and returning nodes

## Problem

A failover must finish within 200 ms, but a false alarm aborts open transactions and moves load to a neighbour.

Unless a section says otherwise, the runs below are single runs of `bench draw-night` with 1 GiB heaps and ZGC, on a 32-core machine that other work kept at a load
average of 50 to 150. They show causes, and are not benchmark figures.

## A killed JVM does not close its connections promptly

The guess was that SIGKILL is the easy case, because the connection closes. In all three kills that were traced, the heartbeat timeout
fired first, at 66 to 127 ms. The likely reason is that the kernel frees a process's memory before it closes its sockets. So a
kill costs as much as a pause.

## Timeout and cold code

Five nodes, 3,000 purchases/s; the longest purchase around each event:

| Version | Pause | Its return | Kill | Its return |
| --- | --- | --- | --- | --- |
| Heartbeat 15 ms, timeout 65 to 114 ms | 634 ms | 283 ms | 434 ms | 709 ms, and evicted again |
| Heartbeat 10 ms, timeout 60 to 90 ms, warm-up | 184 ms | under 80 ms | 123 ms | 125 ms |

The two changes were not measured apart, and the machine was about half as busy in the second run. In the first, the
restarted node's event loop stalled for more than 120 ms just after it became primary, having never run a transaction. The warm-up
runs only about 600 transactions in its two seconds, so it mostly loads classes and reaches the first compiler tier. It adds about
three seconds to a start.

## A busy event loop is not a dead node

Heartbeats first came from the event loop, on the theory that a stalled loop is as bad as a dead process. With eight nodes at
15,000 purchases/s on the saturated machine, loops fell 90 ms behind all the time. There were 12 false suspicions in 33 seconds, and most
moved a fragment to a node that was just as busy.

A watchdog thread now repeats the last heartbeat while the loop is less than 500 ms behind. SIGSTOP and a collector pause stop
that thread too. The cost is that a loop which is really stuck is noticed after more than half a second.

## Shared disks stall together

The false alarms that remained on an otherwise idle machine were log syncs of 90 to 160 ms on every node at once. A peer's stall now
counts only beyond twice the observer's own.

## Needless failovers

The first timeout rose with every late heartbeat up to 90 ms, and by half with every false alarm. A load was still aborted
by any stall of 90 ms, and every fail-back aborted open transactions again.

| Option | Verdict |
| --- | --- |
| Carry unprepared transactions over to the new primary | Not built. Their rows are produced by tasks on the old primary's node, which would have to follow. |
| Raise the timeout to the longest recent stall | Rejected by reasoning. Two nodes paused in turn for 500 ms would leave a timeout of a second for the third, although failing over was right each time. |
| Raise it only after three stalls of the observer itself | In the simulator, eight nodes that stall at random for up to 300 ms stop changing roles within 15 s. On real processes it was too weak (below). |
| Count the neighbours' stalls too, if they are under four timeouts | Chosen. |
| A longer timeout while a node has only long transactions | Chosen. Nobody is waiting for that failover. |
| Make a node that keeps stalling wait longer for its roles | Chosen. It stops flapping without slowing the next real failover. |

64 nodes of 100 MiB on 8 cores loaded 2 million tickets and sold 200 purchases/s, for 130 s, one run each on a busy host.
With the observer's own stalls alone there were 71 suspicions and 74 changes of primary. None spread beyond a few
neighbours, and the load finished. With the neighbours' stalls too, and later changes to other layers, there were 37 of each, 22 of the suspicions in the
load's first seconds. Neither run finished its report in that time. Needless failovers remain on such a machine.

Most of those come when no client needs a fast failover: at the first statements, before a load has open transactions. So two nodes
without keyed requests now use the long timeout once the observer's own is raised. On 64 nodes of 128 MiB and 8 cores, during the
creation of the tables and the start of a load, there were 21 suspicions and 7 changes of primary in 45 s before, and 6 and 2 in 30 s
after. These are single runs on a busy host, and neither finished its load within its time limit.

The first version used the long timeout between any two idle nodes. A fault test rightly failed, because the first purchase of an idle
cluster then waited 750 ms for a paused node.

A detector that was paused in the middle of a tick suspected both neighbours on resuming, because it read the clock again
after crediting its own lateness. A tick now uses one reading.

The first planned fail-back still aborted a transaction now and then. Its first request was in flight to the old primary when
the new placement arrived, and the gateway gave it up with an unknown outcome. The gateway now waits for the refusal.

## Partitions stalled terminals for 3 to 8 s

Three causes were found by reading, and the last was then seen in a trace:

- A refused terminal dropped a connection after a second, waited up to 3 s, and logged in to a random node. It now logs in to the
  fragment's two home nodes in turn, and keeps its connections until that succeeds.
- TCP doubles its retransmission delay throughout a partition, so a 4 s cut can leave a connection silent until 6.2 s. The control
  connection now gives up after 1 s and takes the others with it.
- A primary on the minority side held its requests until a 3 s stall timer. It now steps down when most of its register is gone.

Six nodes in network namespaces were cut three times for 4 s (halves, two adjacent nodes, odd from even) under the promise
check. With the first two fixes, one terminal stalled for 3,009 ms from the third cause, and no other for more than 696 ms.
A second run, with all three and a busier host, had stalls of up to 2,257 ms. That terminal had logged in to both home nodes at once
and kept the one on the wrong side, so they are now tried alternately. In a third run the longest stall at a cut was 950 ms.

## What grows with the node count

`ScalingTest` counts the messages that each node sends in one simulated second. The second with an operation includes the idle traffic.
These counts predate [heartbeats inside commit messages](#packets-and-wake-ups); the manual has the [current ones](../docs/node-count.md#messages).

| Nodes | Idle, median | Snapshot, maximum | Commit on all fragments, maximum | Failover, median | Failover, maximum | Connections |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 203 | 220 | 222 | 206 | 468 | 17 |
| 64 | 229 | 295 | 299 | 239 | 592 | 65 |
| 256 | 271 | 451 | 507 | 269 | 1,006 | 257 |
| 1,000 | 175 | 1,174 | 1,177 | 176 | 2,401 | 1,001 |

The typical node's traffic is constant. A gateway or a new primary sends one or two messages to each node. Each node keeps a
control connection to every other. The 1,000 nodes, with empty stores, took 891 MiB of heap together. The threads of a node do not
depend on the node count. Three things grew faster than necessary:

- Heartbeats to distant nodes left in one burst, since their intervals were equal. The intervals are now random.
- A distant node stayed down until its next heartbeat after a lost connection: 10 s at 1,000 nodes. It is now asked at once.
- A starting node rebuilt its placement, which is linear, after each of several changes for each node. The 1,000 nodes had not started after
  226 s of CPU. With publications paced, the whole test takes 180 s.

## Packets and wake-ups

On [one-core machines](one-core-nodes.md), sales and heartbeats took over half of the core, and one packet in and one out cost about 0.5 ms.
At 59 purchases/s, an idle node's traffic was a third of all its packets. Commits 120e682 and 0667119 made these changes:

- A heartbeat [travels inside a commit message](../docs/replication.md#heartbeats), and needs its own packet only after a gap: 30 ms for a partner.
- Other nearby nodes hear from a node every 3 s instead of every 200 ms, until a failure makes their verdicts matter.
- A quiet node ticks less often, and two timers are cancelled when they have nothing left to watch.
- The terminal client's send buffer has 16,000 bytes instead of 8 KiB, so most purchases are one write.
- `ResponseAcknowledger` acknowledges a response at once on a seldom used connection, so that Linux keeps delaying the acknowledgements of requests.

The counts are from 16 nodes with TLS, one processor and 512 MiB each, in network namespaces on one bridge with an MTU of 60,000. Each is the
median node's rate over 15 s, from `/proc/PID/net/dev` and its threads' `status` files. Sales are `bench draw-night --tickets 200000 --rate 944
--terminals 1875 --warm-up-seconds 36`, after the ramp and before the close. The runs alternate, at a load average of 35 to 130, and all were verified.

| A second, for each node | Idle, before (0627cfc) | After (0667119) | 59 purchases/s, before | After |
| --- | --- | --- | --- | --- |
| Packets sent | 244, 243, 237 | 99, 97, 97 | 707, 700, 718 | 465, 475, 473 |
| Packets received | 245, 243, 233 | 99, 97, 96 | 772, 761, 771 | 526, 528, 536 |
| Voluntary context switches | 390, 391, 370 | 210, 203, 211 | 1,404, 1,174, 1,075 | 1,025, 934, 1,104 |
| Involuntary ones | 64, 96, 134 | 67, 53, 6 | 41, 378, 355 | 378, 313, 26 |

An idle node sends 60% fewer packets and wakes 46% less often. A selling node sends 34% fewer. Its wake-ups depend on the machine's other work,
so their ranges overlap. Between runs with about as many involuntary switches they fell by 13 to 21%. One run of the later commit 0197610 sent 97 and 472 packets.

| One change removed from 0667119 | Packets sent without it | With it |
| --- | --- | --- |
| The send buffer; one run | 494 | 465 to 475 |
| `ResponseAcknowledger`; one run | 472 | 465 to 475 |
| The same at 12 purchases/s for each node; three alternating runs | 163, 163, 166 | 161, 161, 161 |

So the heartbeats account for about nine tenths of the gain, by subtraction. `ResponseAcknowledger` gains nothing measurable while two nodes exchange
seven purchases a second, and 0.2 to 0.4 packets a purchase at 1.5 a second. On 256 nodes they exchange 0.5 a second; that case was not counted. The timers were
not measured apart.

What remains is about 6.3 sent packets for each purchase, beyond the idle rate. The log's threads wake 500 to 560 times a second, before
and after, which is now half of all wake-ups.

## A fixed timeout for refusals

Requests for the fragment of two silent nodes were refused only when both counted as down. That takes three adaptive timeouts, up to 9 s.

| Option | Result |
| --- | --- |
| Cap the timeout after which a node is down | Rejected by reasoning. A stall of under a second would fail a running report. |
| Give each request a deadline | Rejected by reasoning. A write that has been sent can then only get 40003. |
| A third, fixed threshold that only refuses | Chosen: 540 ms, which leaves room for a heartbeat interval of 200 ms and the neighbours' reports. A false alarm needs two adjacent nodes to stall that long together. |

Each of the three actions is now one threshold on a heartbeat's lateness, in `SuspicionThresholds`. The rule that a neighbour's report
shortened the timeout for queries is gone.

A scan's snapshot also waits for the two fragments next to the lost one, which a raised timeout kept from failing over for up to 3 s.
So the fixed threshold makes those two fail over as well. A false alarm therefore aborts their open transactions, though no read-only query by itself.

## One suspicion level

On 256 machines, most purchases over 200 ms waited for a stalled copy while the timeout was raised. Three stalls of the observer alone could raise it to seconds, and slow machines are often adjacent.
A node that kept stalling also stayed out for up to 32 s, during which its fragments had one complete copy, and so no fast failover.

`StallSimulation` pauses some of twelve nodes for 40 to 300 ms about every 5 s, for two simulated minutes. Each cell counts the outages of a fragment that exceeded 200 ms, for one seed.

| Version | Nodes 2, 4 and 6: 53 stalls | Nodes 3 and 4: 42 | Nodes 3 to 6: 98 |
| --- | --- | --- | --- |
| Before (1c18458f) | 22 | 13 | 65 |
| The timeout follows the median of the nearby nodes' own stalls | 0 | 4 | Not finished |
| Also, a node is a backup again after 1 s, and nodes that stall are the last choice of a temporary backup | 0 | 4 | 11 |
| After 100 ms instead | 0 | 2 | 2 |
| After 125 ms, and up to 4 s if it is suspected again within 2.5 s (**kept**) | 0 | 2 | 7 |

The fourth row lets a node that stalls every second cost two epochs each time. The remaining outages were not traced; no failover helps while both copies stall.

The median replaced three rules: the stalls of peers, the increase after a false alarm, and the decay. It needs three stalls on half of the nodes, so a starved cluster
may fail over more often before it settles. Delays of the network alone no longer raise the timeout.

| Check | Now |
| --- | --- |
| Failover, refusal, and the end of a node's queries | Thresholds on the level. |
| The supervisor's own table of each gateway's last request | Deleted. It sends a probe, and asks the detector whether the node is silent. |
| A query's probe of a deposed node | The same. |
| A neighbour's report of silence | Kept, since distant nodes exchange too few heartbeats. It raises the peer's classification until the peer answers. |
| The log stream's reply timeout, the primary's 3 s without a commit, TCP's user timeout | Kept. They are deadlines of one operation or connection. |

Every commit message is now a sign of life, so a gateway's traffic counts without a table. The price is that a nearby gateway whose event loop is stuck keeps its locks for
the watchdog's 500 ms instead of 90, like its roles.

A quiet node reviews its replicas only every 30 ms. At first that let a damaged backup get its primary role back before it had dropped its state, without end (seed 931 with wide values
and scrubs). Such a backup now reports that it has no state.

At a load average of 110, a fault test saw a write forwarded 1.1 s after two adjacent nodes had been paused. Every tick was late, and each lateness was discounted from the peers' silence,
so the detector's time ran several times too slowly. The simulator reproduced that. A refusal now discounts only the longest stall.
