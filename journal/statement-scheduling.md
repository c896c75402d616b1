# Scheduling statements by their cost

## Problem

All statements, HTTP and monitoring shared the JDK's virtual-thread carriers.

- A join that emitted no rows did yield every millisecond, yet `SELECT 1`, `/health` and the statement's own cancellation waited until it
  ended. The JDK's scheduler promises no fairness between a thread that yields and one that another thread wakes.
- Carriers took the low priority of queries for good, and every statement obeyed the throttle. So a purchase with one unkeyed read fell from
  2,416 to 261 a second beside one analyst.
- Nothing could stop a function call. A keyed `SELECT` with a regular expression held the event loop for 2.5 s.

## Options

| Option | Outcome |
| --- | --- |
| A platform thread for each driver | Not built. The kernel would preempt long calls, but nothing bounds the runnable threads: 200 short queries would leave the event loop a two-hundredth of the core, or 4% at nice 10. |
| More carriers than cores, and a semaphore for long work | Not built. Every blocking call must return its permit, and a forgotten one is a deadlock. A carrier's priority cannot be raised again, so short work would still run at the low one. |
| Two pools of carriers, chosen at each resumption | Chosen. It sees every block and wake-up, bounds the runnable threads, and measures CPU time exactly. It needs a constructor of JDK 25 that is not public, and so `--add-opens`. |

## The event loop

The budget counts units of work, not time. A clock would decline purchases whenever the host or the collector stalls the loop, and a declined
write enlists every fragment. Units are also repeatable in the simulator. They replace a list of slow functions and a limit on bytes read.

A declined statement must leave no write. One fragment undoes its run and repeats the earlier statements. If another fragment has already run the
statement, the transaction is aborted and the plan is marked, so that its retry travels alone. Sending every statement with a string function alone
would avoid that abort, at one round trip for each row of a batch.

## Results

Three clusters of four virtual machines, with TLS, 1,500 MB heaps and production settings. pgbench inserted 200 rows a second from another machine while
each statement ran. The cells give the slowest insert in ms, from one run, or from two where there are two figures.

| Statement | Outcome | 1 core | 2 cores | 8 cores |
| --- | --- | --- | --- | --- |
| `CASE` with 10,000 branches | Answer | 74 | 54 | 29 |
| `OR` of 10,000 terms | Answer | 49 | 38 | 57 |
| 400 `count(DISTINCT)` | Answer | 59 | 57 | 23 |
| A join that emits nothing | Timeout, 0.1 s late | 77 | 39 | 33 |
| A keyed regular expression | Answer | 162 | 187 | 111 |
| An exchange message of over 64 MiB | 53200 | 149, 45 | 145, 57 | 123, 17 |
| Splitting a 30 MB value | 53200 | 175, 58 | 146, 220 | 136, 32 |
| 120 clients that stop reading | They wait | 97 | 48 | 158 |
| Deleting 390 million rows | Answer | 150 | 172, 137 | 164, 159 |
| The minute after that | | 134 | 97, 141 | 238, 151 |
| 30 of the expensive statements at once | Answers and errors | 475 | 225 | 70 |

`/health` answered within 0.1 s in the second runs. A login with a query of `pg_stat_activity` took under 0.9 s, except for 1.1 and 2.9 s beside the 30 MB value.

A result of 6.4 GB first held inserts for 519 to 646 ms on all three clusters, with no long collection. With the kernel's send buffer limited to 512 KiB
instead of 4 MiB, the slowest insert on one core took 170 ms, and the result flowed as fast as before, at 37 MB/s. Client sockets now have that limit.

## The remaining misses

`bin/bench-resources` repeated them on four one-core nodes of a busy machine, whose cores the clients shared. Each slow insert was matched with the
safepoint log, with `perf` samples of every thread, and with Java stacks. All figures are single runs. The changes were not measured one by one, so
the evidence for each is its symptom.

| Symptom | Cause | Change |
| --- | --- | --- |
| Young collections of 125 to 270 ms, of which 80 to 240 ms were system time; 246 ms to reach one safepoint | The middle of the heap had never been touched. `HeapPopulator` gave it 1% of a core, on the guess that a node needs it much later. One large statement needs it at once. | All pages at half a core. |
| 30 statements at once: the event loop got a sixth of its core | Two carriers of short work, the quick compiler and two of G1's threads all had its priority. | The JVM's threads run at nice 5. |
| Those carriers ran for half of the time | Parsing and analysis had no checkpoint, so a statement of 10,000 terms stayed short work until it was planned. | They report their work. |
| A login took 0.9 s | Its thread had the priority of long work. | Nice 5. The reconnect storm was not measured again. |
| A quarter of the event loop's samples copied one array | A keyed read copied a 30 MB value, and only then found its budget exceeded. | It checks first. |
| The result of 6.4 GB: inserts of 202 ms without a long collection | Found by reading, and not isolated from the first row. Netty 4.2 runs tasks for up to a second before it polls its sockets, and TLS encrypted each 6.4 MB row in one task. The smaller send buffer addressed neither. | A quantum of 2 ms, and `WriteSlicer`. |

| Slowest insert and login on that machine, ms | Before | With the last row only; two runs | With all |
| --- | --- | --- | --- |
| The result of 6.4 GB | 202; 420 | 979; 697, as the first statement of a new cluster | 123; 346, ten seconds later |
| 30 statements at once | 231; 920 | 276; 831, and 1,192; 1,290 under a profiler | 103; 324 |

On quiet cores those two inserts then took 63 and 60 ms ([all figures](../docs/benchmarks.md#beside-expensive-statements)). The separate virtual machines
of the first table were not used again.

Not fixed: after each marking cycle, the first call of every compiled method passes an entry barrier. That took 158 of 830 ms on one core, probably because
its serializing instruction exits the virtual machine.
