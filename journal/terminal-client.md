# Hedged retries in the terminal client

## Problem

A terminal drops its session after 200 ms. A killed gateway closes its sockets, but a paused one is silent, and no
server-side failover helps a request that is stuck in its socket.

## Options

These were weighed by reasoning and tested for correctness against PostgreSQL behind faulty proxies. None was timed.

| Option | Verdict |
| --- | --- |
| A short socket timeout, then reconnect | pgjdbc closes the connection on a timeout. Every false alarm costs a SCRAM login, for thousands of terminals at once. |
| Always send to two nodes | Doubles the load, and makes every purchase conflict with its twin. |
| Hedge on an open standby after a delay | Chosen. A false alarm costs one duplicate-key error and one read. |

pgjdbc blocks, so each attempt runs on its own virtual thread and can be abandoned without closing its connection.
The first delay, 50 ms, was a guess; [failover-latency.md](failover-latency.md) raised it to 80 ms, and made it count
from the gateway's last progress message. The backoff grows linearly, because a
doubling one would sleep through the end of a failover of about 100 ms.

## What was wrong at first

The first version reported a rejection whenever the outcome read found no row. That is wrong when the error
belongs to one node, such as 53200: the attempt in the paused node can still commit. Only errors of classes 22 and
23 now bind the other attempt, and anything else gives `UNKNOWN`. That was wrong too, since the data can change:
[true-answers.md](true-answers.md) replaces it with a fence.

## The report

A report cannot use a response timeout, since a query may take minutes. It probes its gateway on a second
connection instead. After a false alarm the old transaction is what pins the snapshot, so it stays open until
the new gateway has imported it.
