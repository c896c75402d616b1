# The cost of a commit

## Problem

A purchase cost about 370 µs on the event loops, against a goal of 100 µs of all CPU. At 15,000 purchases/s on 8 nodes each loop
was 70% busy, so any disturbance built a queue. Unless stated otherwise, figures come from a 32-core virtual machine (AMD EPYC, ext4
on a virtual disk) that other work kept at a load average of 20 to 200. There the same code's CPU time varied by half between runs,
so only counts and simultaneous runs can be compared.

## Roofline

A purchase is four rows and 6.1 KB. The floor is an estimate from the unit costs in the first column.

| Work | For each purchase | µs |
| --- | --- | --- |
| The client's request and answer: a loopback send takes 15 µs, a receive 5 | 2 system calls | 20 |
| A group: two writes and syncs at 90 to 150 µs ([probe](wide-values.md)), two messages, four wake-ups | 1/10 of about 400 µs | 40 |
| Forwarding to the primary, batched in each turn of the loop | A fraction of 4 system calls | 5 |
| Bytes: three sockets and two files, at about 10 GB/s | 8 copies in the kernel, about 12 outside | 12 |
| Checking and inserting rows, at a million a second | 8 rows | 8 |
| Disk | 12.2 KB, on two disks | |

That is about 85 µs before any SQL runs, and only with ten purchases in a group. With one in a group it is over 400 µs. So the
size of a group matters more than anything else, and 100 µs needs both a high rate and a nearly free session layer.

## Changes

**Paced groups.** Each turn of the loop shipped what it had, and each copy synced as soon as its last sync had ended, so most groups
had one entry. Now the primary ships exactly the group that it writes, and starts groups 1 to 2 ms apart while their mean size is
over one. At 6,000 purchases/s on 4 nodes the log threads' context switches fell from 4.9 to 2.1 a purchase (one run each).
A longer interval would save more at middle rates. It was rejected on paper: a few clients in a closed loop look like an open
stream to a fragment, and would lose that much throughput.

**Receipts written once.** See [wide-values.md](wide-values.md).

Each of the two was switched off alone. The three versions ran at the same time on 16 shared cores and one disk, three times: 2 nodes of
700 MiB at 4,000 purchases/s. Figures are µs of CPU for each purchase.

| Version | Event loops | Log threads | Flush and compaction | Collector | Sum |
| --- | --- | --- | --- | --- | --- |
| With both | 263, 271, 232 | 134, 119, 85 | 25, 33, 36 | 3, 8, 33 | 425, 431, 386 |
| Groups not paced | 262, 273, 235 | 129, 148, 83 | 23, 31, 33 | 4, 4, 34 | 418, 456, 385 |
| Receipts written twice | 258, 243, 220 | 87, 55, 57 | 68, 99, 77 | 26, 64, 55 | 439, 461, 409 |

The pacing delay gained nothing here. The likely reason is that the disk was busy, so that a sync took about as long as the interval;
its own gain on an idle disk is unmeasured, since the count of context switches above also includes shipping whole groups.
Writing receipts once saved only 14 to 30 µs at this rate, because growing files take back most of what the flush and the collector
give. Its real gain is disk traffic: a run at 5,000 purchases/s wrote 12.6 KB a purchase to files, where two writes need 24.4 KB.

**Fewer packets.** The commit index had a message of its own 2 ms after each commit; now it waits for the next group unless a
snapshot needs it. And with a connection for each direction, every message drew a bare TCP acknowledgement; now answers go back on the
same connection. These are TCP segments in a network namespace, 4 nodes at 400 purchases/s, three intervals of 6 s, less the idle
cluster's. The commits that were compared also contain unrelated changes.

| Version | Segments a second | Idle | For each purchase |
| --- | --- | --- | --- |
| Before | 6,584, 6,804, 6,845 | 1,856 | 12.2 |
| Without commit notices | 5,576, 5,683, 5,486 | 968 | 11.5 |
| And with one connection | 4,402, 4,591, 4,311 | 952 | 8.7 |

**Less work on the loop.** Each of these is below the noise in CPU time, so the evidence is its share of the loop's profile, one
profile each.

| Change | Before | After |
| --- | --- | --- |
| A record's codec is one composed method handle, and encoders reuse a buffer | 9.8% | 5.0% |
| Lock lists are linked through the locks (`LockTable`) | 3.0% | 1.3% |
| Messages are framed into the socket buffer and decoded from a reused one | Not isolated | |
| A memtable row is consecutive words, filled straight from the log record | Not isolated | |
| A key above all others skips the segments and the index in its duplicate check | Not isolated | |

## Where it stands

At commit 05745d3, one run each on 4 nodes and 8 cores, with receipts and the clients on other cores:

| Purchases/s | Event loops, µs | Log threads | Flush and collector | All, with the compiler |
| --- | --- | --- | --- | --- |
| 8,000 | 294 | 146 | 2 | 464 |
| 20,000 | 145 | 50 | 12 | 221 |

The cost falls with the rate because groups grow and the loop stops sleeping: on this virtual machine a sleep and a wake-up cost more
than a small statement. The goal of 100 µs is missed by a factor of two. The rest of the profile is flat. A quarter is system calls, and no method
of ours exceeds 4%. A purchase still allocates about 29 KB without receipts.

## Not built

- A second event loop for the backup's half of a node. Both halves share the failure detector, the replica table and the rule that
  one thread owns them, which the simulator relies on.
- A cheaper two-phase path. One purchase in eight takes it, for three log records instead of one.
- `io_uring` or `O_DIRECT` for the log. The probe promises 20 µs a sync, which is 4 µs a purchase in groups of ten.

## Steady state

The first soak showed the segment count growing by five a minute in each store: flushed segments of ascending keys do not overlap,
and nothing merged them below 256. Twelve of a size now merge, which rewrites a row twice more on its way to 16 million. In ten
minutes the count then rose by under two a minute in each store, while the tiers filled.

Turning class unloading off, to shorten remark pauses, was a mistake at first: reaching the default metaspace threshold then causes a
full collection of 70 to 150 ms, once in each node. The threshold is now far above what a node uses.
