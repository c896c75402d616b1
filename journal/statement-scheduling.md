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
