# Many terminals that reconnect at once

## Problem

While 30,000 terminals reconnected, purchases of the connected ones took up to 0.9 s, against a limit of 200 ms. The terminals and the
nodes shared all cores, so the first guess was that the generator caused it. `bin/bench-connections` now gives the nodes, the connected
terminals and the reconnecting ones their own cores, and `--each-second` shows when the delay arises.

## Roofline

Profiles of a node, with its compiler still at work. A login is five client messages and one catalog read.

| For each login | Without TLS | With TLS |
| --- | --- | --- |
| The node's login thread | 0.5 ms | 1.5 ms |
| Closing the old socket | 0.03 ms | Not isolated |
| pgjdbc, without its compiler | 0.5 ms | 4.4 ms, half of it the JDK's handshake |

So 3,750 logins need 2 s of a node's login thread, or 5.6 s with TLS. Their clients need 132 s of CPU for 30,000 TLS logins, which no
run on one machine can supply in 10 s. Real terminals each have their own.

## Causes

Runs with 4 nodes, 15,000 reconnecting terminals and 7,500 purchases/s, which is the full load for each node. One run each, on a
machine with other work, so only large differences count.

| Version | Cores of the nodes | Maximum in the first second | Maximum afterwards | All back after |
| --- | --- | --- | --- | --- |
| Clients beyond 512 on a socket thread; startup parameters parsed on the login thread | 8 | 560 ms | 207 ms | 8.4 s |
| Also a low priority for the login thread and for the optimizing compiler | 8 | 1,115 ms | 220 ms | 10.4 s |
| The compiler's priority restored; logins and disconnections in the warm-up | 12 | 461 ms | 88 ms | 4.9 s |
| Also paced closes | 12 | 68 ms | 62 ms | 4.2 s |

- **The disconnections hurt, not the logins.** All 3,750 clients of a node leave within about half a second. Each put two events into the queue that
  purchases wait in, where an event takes one of 32 places in a turn however cheap it is, and each `close` ran ahead of the socket
  thread's reads. Now the session of an idle client ends outside the queue, and sockets close at four a millisecond. The two parts were not
  measured separately.
- **The first real disconnection discarded compiled code**, since the warm-up's clients were superusers that never sent Terminate.
  A flight recording showed 18 methods of the event loop deoptimized in the storm's first second. With drivers' habits in the warm-up it showed
  6. Lowering the compiler's priority only kept the loop in slow code for longer. The own gain of the warm-up and of the login
  thread's priority is unknown, because the core count changed with them.
- **One delay was not the storm's.** In the first run with disjoint cores, the nodes' first memtable flush fell into the storm and
  deoptimized the point reads.

A run with only 4 cores for 15,000 purchases/s of connected terminals collapsed to latencies of seconds. That generator needs about 5.

The terminals of a process now share one TLS context (`SharedTlsFactory`), as they share the SCRAM key. Every login still has a full
handshake.

docs/benchmarks.md has the figures at full size.
