# Failure detection and returning nodes

## Problem

A failover must finish within 200 ms, but a false alarm aborts open transactions and moves load to a neighbour.

All runs below are single runs of `bench draw-night` with 1 GiB heaps and ZGC, on a 32-core machine that other work kept at a load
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
