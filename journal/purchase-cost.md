# The cost and the tail of a purchase on one core

## Problem

At 59 purchases/s a node, sales took about a third of a one-core machine and 8 packets each. A node that was cut off
during the report delayed purchases by 343 ms, against a limit of 200.

Figures are from 8 one-core virtual machines with TLS, capped disks and links, 78 million tickets each, and 470 purchases/s with receipts
from 937 terminals. Each is one run unless stated. The same load took 13% of the fastest machine and 60 to 70% of the slowest, so
counts are better evidence than times.

## Where the core goes

A middling machine, seven minutes after its start, with sales alone:

| Work | Percent of the core | Context switches a second |
| --- | --- | --- |
| Event loop | 9 to 13 | 1,020 |
| Network tunnel | 8 to 11 | 1,160 |
| Log threads | 3.5 to 5.4 | 620, for 137 syncs |
| Interrupts | 2 to 4 | |

The event loop's profile is flat: system calls take 27%, TLS 12%, the session 9%, running statements 8%, applying records 7% and the failure
detector's tick 5%. It spends 1.5 to 2.2 ms on a purchase, against 0.4 ms on the fastest machine and about 0.1 ms on a saturated node. We attribute
that to caches that are cold after each of a purchase's ten or so wake-ups; these machines have no counters to confirm it.

A purchase on one fragment makes the nodes send six packets: the request to the primary, the append, its acknowledgement, the result, TCP's
acknowledgement of that, and the answer to the terminal. With the second fragments and the claims, the floor is about 405 packets a second.

## Changes to the cost

| Change | Its own gain |
| --- | --- |
| A prepared participant's commit record waits for the next record. | By construction, two packets and two syncs for most of the 12% of purchases on two fragments. The disks' flush counts, 130 to 142 a second before and after, did not show it. |
| `ResponseAcknowledger` follows requests and responses, instead of taking any read within 80 ms of the last exchange for a request. | Not measured alone. With the row above, a node sent 370 to 440 packets a second. It had sent 478, on 16 nodes. |
| The primary ships a group before it wakes the log's thread. | Not measured alone. |

With these and direct writes, the median purchase before the report took 11.5 ms instead of 12.8, in one pair of nights. **The share of the core did not change measurably**: it
remains about a third, against a requirement of 23%.

A C probe overwrote 8 KiB and synced it, 150 times for each variant, three times in turn. These are the means of five machines; two others were
four times as fast. Nearly all of the cost is that of the two device requests, so the log keeps its thread.

| Write | CPU, µs | Latency, µs |
| --- | --- | --- |
| Through the page cache, on another thread | 381 | 686 |
| Direct, on another thread | 367 | 669 |
| Direct, with `io_submit` and an eventfd | 348 | 638 |
| Direct, blocking the caller | 329 | 603 |

## Changes to the tail

The terminals' ledger gives each slow purchase's gateway, fragment and attempt count. Nodes now log a late event loop, which shows whose stall it was.

| Cause | Evidence | Change |
| --- | --- | --- |
| Three stalls of 70 ms raised the suspicion timeout to 240 ms, and false alarms compounded. A node that had stalled also lengthened its own heartbeat interval, up to 200 ms. | Found by reading, and reproduced in the simulator. It is the likely cause of the 343 ms. | The timeout stops at 90 ms unless the repeated stalls are longer. Each peer counts once. The interval follows the receiver's timeout. |
| A hedged attempt was rejected, and the terminal then read, and perhaps fenced and read again, even after the first attempt had answered. The read could also go through the stalled gateway. | All five of the slowest episodes in 85 s ended with such a purchase: 334, 280, 198, 160 and 158 ms. The first two followed a short stall. | The late answer ends the transaction. Reads start at the node that answered. No fence starts while the first gateway shows progress. |
| A fence sent one message to every node. | By reading. | It uses the [relays](fan-out.md). |
| One slow answer tripled into the terminal's next hedge delay. | By reading. | It takes two in a row. |
| A lost packet waits 200 ms for TCP's timer. | A node had 14 retransmission timeouts since its machine started. None was traced to a purchase. | `TCP_RTO_MIN_US` is 48 ms on control and commit connections. |

The slowest purchase around a node that was stopped with SIGSTOP:

| Load | Stopped for 100 ms | For 2 or 3 s |
| --- | --- | --- |
| Sales alone; the new timeout, the old terminals | 123, 131 ms | 198, 160, 131 ms |
| Sales and queries, with another node already lost; new terminals | 160, 199, 148, 125 ms | **250**, 159, 197 ms |

With queries, choosing a configuration took up to 48 ms instead of 19, since they stopped only afterwards. They now stop at the suspicion.
That has not been measured on machines. A stall of 100 ms still causes a failover: a timeout above it would leave under 70 ms for a real one.

A night without an injected fault had 148 purchases over 200 ms, the slowest 649 ms. All were in two episodes in which the event loops of several machines
were late together, by up to 343 ms and outside any collection. Hundreds of machines were joining their network at that time. Two other nights had
maxima of 154 ms, before all these changes, and 208 ms.

## What failed, or was not built

- **A wrong guess: that the second round of two-fragment purchases sets the p99.** Their median is 17 ms against 11. But the p99 of cash purchases alone was
  23 to 27 ms, against 27 to 29 for all, and during the report 70 against 78. Stalls of machines set it. Preparing both fragments in parallel
  could gain only that difference, and would hold a hot account's lock for a whole round.
- **Direct writes for the log**, built in commit b7fe1a9f and removed again. They gain 4% of a sync on one core. With receipts on 8 cores they halved the
  rate, from 19,500 and 21,600 purchases/s to 11,100 and 8,700, probably because those files grow. The runs with a stopped node had them.
- **Three settings for a saturated node**, on two nodes with two cores each, in two rounds of three trials of pgbench purchases. The default gave means of 18,500 and 20,700 a second,
  a socket thread for all clients 21,500 and 17,900, the compiler's default inlining 18,400 and 18,100, and groups at most 1 ms apart 18,700 and 19,500.
- **Scheduling points in long work.** A thread that the tunnel preempts may wait for a query until the next timer tick. A probe at nice 10 used
  55% of each core, twice for 5 s in each variant. The median purchase took 16.4 and 14.9 ms without scheduling points, 12.4 and 15.1 ms with `sched_yield` every 250 µs,
  and 15.8 and 15.3 ms with a 200 µs slice and a read of the thread's CPU clock. At 76% and for 10 s each, it took 17.6 ms without, 14.8 with `sched_yield`, 17.9 under
  `SCHED_IDLE`, and 16.7 with the event loop at nice −15. Yielding gained in two trials of three, so it deserves a longer one.
- **Real-time priority for the event loop.** Netty's task queue spins while a producer is preempted, which on one core would stop the node.
- **One flush for both logs.** Each syncs 68 times a second for about a millisecond, so they rarely coincide.

## Key affinity

After the changes above, sales still took 34% of the median core, and 50 to 55% of the slowest, which decide the night. The floor of a purchase through a gateway is 17%,
and 13% without one. A terminal cannot keep a connection to every node, but it generates its own keys. So it now skips ids until one belongs to its gateway's fragment.

This had been rejected once, because **it changes the client and not the database**. It also makes a failover easier, since the terminals of a dead node take their new purchases with them.
The benchmark therefore reports `key_affinity`, and its fault tests keep `--no-key-affinity`.

The counts below are from six nodes with TLS, one processor and 900 MiB each, in network namespaces on one bridge, two to a core of a busy machine. Each node had 59 purchases/s
with receipts from 117 terminals of `bench terminals`. A range spans three pairs of nodes. The same code's CPU time varied by a third between runs there, so only counts are compared.

| A second, for each node | Before | Key affinity | And no wake-up for the primary's own sync |
| --- | --- | --- | --- |
| Packets sent | 408 | 262 to 279 | 258 to 271 |
| Packets received | 469 | 320 to 343 | 314 to 333 |
| Kilobytes sent | 736 | 384 to 436 | 380 to 405 |
| Sleeps of the event loop | 445 | 372 to 412 | 309 to 319 |

On 16 one-core machines, in one run each, key affinity alone took the packets from 484 to 360 a second, the median purchase from 9 to 7 ms, and the core from 34 to 28%.
The event loop stayed at 10 to 11%. Its profile is flat, and an idle loop takes 3% for only 120 wake-ups a second, so the cost is that of cold caches after each wake-up.

- **The primary's own sync** ends before the backup answers, so its completion now waits in the loop's queue. The first version also delayed a *failed* sync, which seed 22 of the disk fault simulation found.
- **Heartbeats** were encoded into nearly every commit message, and a **request to the same node** was serialized. Neither is now. Their own gains were not measured; all codecs together were 5% of the loop.

### Sales follow speed

With key affinity, a terminal that changes its gateway also changes its fragment. The first night showed the opposite case: a deposed node's terminals kept their keys, and doubled
the load of its slow successor. A node now redirects its terminals to their standbys while it is deposed, or while its event loop takes over 1.3 times the CPU time of the nearby median.

With two of the six nodes slowed by profiling code, at 30 purchases/s a node, they sent 141 to 150 packets a second against the others' 171 to 186, and their loops settled at 1.1 to 1.2 times
the others' CPU time. That is one run, with no control run. Terminals could compare latencies instead, but one that sells every 2 s has too few samples.

With all of this, and unrelated changes, sales took **21%** of the core in a cold night on 16 one-core machines.

### A machine that keeps stalling

In traces from 16 and 64 machines, a failover took 25 to 50 ms from the suspicion. The remaining slow purchases had these causes. No change below has been measured alone.

| Cause | Change |
| --- | --- |
| One machine stalled for 70 to 250 ms again and again, with a heartbeat in between. Most of the slow purchases were on its own fragment. | It redirects its terminals for a minute or two. Giving up its roles for that long would leave two fragments without a fast failover and a second reader. |
| On 256 machines, 64 of 66 slow purchases fell in three episodes in which a loop got 11 to 18% of its core and was up to 410 ms late. The watchdog covered it. | It covers only a loop that gets 40% of a core, unless the node is idle or busy. The first version asked Linux whether the thread was waiting, which misses a runnable one. |
| A write of part of a page reads it first, and these machines evict idle pages within seconds. | The register's file and the logs' `end` files are written in whole pages. |

### Found, and not changed

- **`PerMethodTrapLimit=0` switches off intrinsics.** Every capturing lambda is then allocated through JNI, which is 5% of the loop. Three pairs of nodes ran side by side, for two intervals of 8 s.
  The first report on one core compiles 0.3 s longer with a limit of 1, so only a cold night on separate machines can decide.

  | Percent of a core | Event loop | Compilers |
  | --- | --- | --- |
  | Limit 0, as on one core | 8.7, 9.5 | 0.4, 0.3 |
  | Limit 1 | 7.6, 8.9 | 1.0, 0.5 |
  | Also `FreqInlineSize=200`, `InlineSmallCode=1500` and `MaxInlineLevel=12` | 7.1, 8.1 | 1.4, 0.6 |

- **A sync makes three device requests, not two.** On these machines' ext4, `fdatasync` also writes the inode, which is 17% of the log threads. `sync_file_range` and a flush
  through another file would avoid that, but would lose data on a file system that copies on write.
- **Spacing groups 15 ms apart** would save 28% of them, by calculation, and add up to 15 ms to a purchase.

## Left

A purchase that is rejected while its gateway is dead needs the hedge delay, an attempt, two reads and a commit on every fragment. That took
158 to 198 ms on 8 nodes, and will take longer on more. One purchase in 700 is rejected, apart from those at the close of a draw.
