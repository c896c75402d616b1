# The gateway's cost of a purchase

## Problem

A purchase took 284 µs on the event loops and 476 µs in all, with 4 nodes on 5 cores at 8,000 purchases/s. The goal is 100 µs.
Decoding and running the client's messages was 14% of the loop, and answering it 10%, nearly all of that in `sendto`.

## Roofline

For three tickets with receipts, about 6.3 KB, at the gateway alone:

| Resource | Least | Before | Now |
| --- | --- | --- | --- |
| System calls for the client | 1 read, 1 write | 1 or more reads, 1 write | The same |
| Copies of a receipt from the socket buffer to the encoded call | 1 | 4, and more whenever a buffer doubled | 3, one of them into a reused buffer |
| Portals, marks, replay entries and transaction objects | none | some for each statement | none |
| Time | the two system calls | | |

The write alone takes about 20 µs here, because on loopback it also runs the receiver's TCP stack and wakes the client, and an
interrupt between virtual cores is expensive. All system calls together are 29% of the loop. So 100 µs over all nodes is
reachable on this machine only at rates that batch the calls between nodes.

The keyed path had measured 3 to 7 µs in a tight loop ([keyed-statements.md](keyed-statements.md)) and takes several times that
in a node, where every purchase finds the session, the code and the fresh heap out of cache. The guess was that removing objects and
layers would therefore halve the gateway's share.

## Changes

- **`KeyedTransaction`.** [session-state-machine.md](session-state-machine.md) rejected a fast path because it would implement
  errors twice. This one implements none: it has no side effects but undoable Parse requests, and gives everything irregular
  back to the steps. It must accept Parse and Describe, since with 30,000 terminals most purchases contain them.
- **Fewer copies.** A binary `bytea` keeps the array that was read, and calls are encoded in a reused buffer. pgjdbc sends
  every timestamp with `+00`, which had missed the ISO parser and gone through a regular expression.
- **A 16 KB first read**, instead of Netty's adaptive buffer, which begins at 2 KB.

Each change's own gain was measured with four nodes that ran at once, one with all changes and three with one switched off, so
that they shared the machine's noise. The roles rotated over four runs: 6,000 purchases/s with receipts, 6 cores, a busy host.

| Event-loop µs for each purchase | Run 1 | Run 2 | Run 3 | Run 4 | Mean difference |
| --- | --- | --- | --- | --- | --- |
| All changes | 324.7 | 344.8 | 342.7 | 338.9 | |
| Without `KeyedTransaction` | 325.3 | 350.0 | 346.0 | 341.7 | +3.0 |
| Without the fewer copies and the timestamp parser | 321.4 | 349.0 | 344.9 | 343.0 | +1.8 |
| Without the 16 KB read | 321.8 | 344.5 | 337.1 | 337.3 | -2.6 |

So each gains about 1% or nothing, far less than guessed, and the larger read may even cost, so it was removed again. `KeyedTransaction` stays also
because it commits a pipelined `BEGIN ... COMMIT` in one exchange. The table shows where the time goes instead: the same loops took
169 µs a purchase at 15,000/s and about 120 µs, without receipts, at 33,000/s. Most of the cost at a low rate is for each round of
wake-ups, syncs and messages, not for each purchase, so a loop that is 70% busy is much further from its limit than it seems.

## Client sockets on further threads

Only the socket moves: decoding, TLS and system calls. The session stays on the event loop, since everything that it calls lives
there. Four nodes, 256 pgbench clients, a quiet machine, three alternating runs of 9 s at commit 335f46b:

| Cores | Workload | Without, per second | With one thread | CPU µs without | With |
| --- | --- | --- | --- | --- | --- |
| 8 | Purchases, no receipts | 34,248; 32,981; 32,088 | 34,920; 32,916; 35,622 | 167, 169, 176 | 178, 192, 176 |
| 16 | The same | 37,105; 36,557; 34,429 | 37,357; 37,216; 42,214 | 157, 157, 166 | 173, 175, 160 |
| 8 | Interactive | 9,116; 8,056; 8,798 | 9,056; 8,434; 10,310 | 514, 601, 537 | 669, 717, 583 |
| 16 | The same | 8,700; 8,471; 8,918 | 9,336; 10,530; 11,227 | 552, 559, 540 | 651, 610, 575 |

The guess had been a quarter more. Waking the other thread costs much of what the socket write did. At a fixed rate on two cores
a node, it was worse: 208 against 176 µs at 24,000/s, with a p99 of 43 against 12 ms (one run each, busy machine). So a node gets
one such thread for each eight cores, for all of its clients. That size itself was not measured, and neither was TLS.

## Writing at the end of the turn

Commits complete in groups, and each response was written at once, waking the client's thread each time. Now the channels are flushed after
the loop's current work. Four nodes on 8 cores, 256 pgbench clients, one cluster for each column, one run of 3 or 4 s:

| A second; CPU µs | At once | At the end of the turn | And on a socket thread |
| --- | --- | --- | --- |
| Purchases | 29,100; 197 | 29,816; 202 | 30,912; 206 |
| With receipts | 21,570; 268 | 23,581; 249 | 24,448; 256 |
| Point reads | 89,747; 50 | 109,093; 40 | 139,187; 47 |
| Interactive | 8,052; 624 | 10,009; 485 | 7,924; 748 |

A socket thread is thus no clear gain for a small pool, even with batched hand-offs. It is one in an [overload](overload.md) and a
[reconnect storm](reconnect-storm.md), which need many clients, so a node with 2 to 7 cores uses it from its 513th client on.

pgbench sends receipts as hexadecimal text, whose decoding was 11.5% of the loop, probably in mispredicted branches. With a table, the
rate with receipts rose from 16,960 to 21,570, in runs ten minutes apart.

## A whole purchase, counted

pgbench purchases with receipts at 21,500/s on four nodes, from `perf stat` and the collector's log. The machine has no cycle counter, so
cycles are CPU time at its nominal 2.6 GHz. [commit-path.md](commit-path.md) has the unit costs behind the floor.

| For each purchase, over all nodes | Estimated floor | Measured |
| --- | --- | --- |
| System calls | 2, and 10 for each group | 4.1, of which 1.6 send and 1.4 receive |
| Syncs | 2 for each group | 0.12, so groups of 17 |
| Context switches | 4 for each group | 1.0 |
| Allocation | The rows, twice: 0.6 KB | 75 KB, and 24 KB without receipts |
| CPU time | About 70 µs with such groups, before any SQL | 198 µs, or 515,000 cycles |

Calls and syncs are within a factor of two of the floor. The rest is Java code, spread over the gateway, the primary and the backup.
The likely reason for its cost is that each step finds its data out of cache. Without receipts, on an idle machine, three runs took 150, 100 and 99 µs. No method of ours exceeds 4% of the loop, so 100 µs with receipts needs fewer
layers between the socket and the memtable, not a faster one.

## The load generator

- The terminals cost 160 to 190 µs a purchase, a third of it in waking threads. `bench capacity` therefore uses plain connections,
  each of which takes its next arrival itself. A client with its own wire protocol would be cheaper still, but the figures would no
  longer be those of pgjdbc.
- 32,000 logins took 20 s on 8 cores. pgjdbc derives the SCRAM key every time, so the benchmark's terminals now share it. A login
  then costs the client about 0.65 ms, the node's login thread 0.15 ms and its event loop 0.07 ms.
- A pgjdbc connection holds about 50 KB, and more for each shape of statement. With 30,000 terminals the collector took a third of
  the generator's CPU time, and a storm of logins in the same process delayed the measured terminals by seconds. The storm now has
  its own processes, and terminals that sell rarely cache no statements.
- PostgreSQL at first showed a p99 near 100 ms even at 3,500 purchases/s. The suspect was the creation of log files, which a server
  that has run for a while does not do, so `bin/compare-postgresql` preallocates them. It then held 12,000/s
  with a p99 of 6 ms.

## Connections

An idle session holds 3.4 KB of heap and no thread: the difference of two `GC.class_histogram`s with 5,000 connections, while the
node went from 70 to 71 threads. A prepared statement adds about 90 bytes, since its plan is shared.
