# The garbage collector and compiler settings of a node

## Problem

The first runs of `bench draw-night --nodes 8 --tickets 20000000 --rate 15000 --terminals 2000` collapsed on an idle
32-core virtual machine (AMD EPYC): 8,552 purchases/s, a median latency of 3.6 s, and a seal of 9.9 s. Every event loop
was at 80 to 100% of a core, about 500 µs for each purchase, and the profile was flat. Code that costs 5 to 8 µs in a
hot loop cost about 59 µs in place.

## Wrong guesses

- **Only the hot account.** Its queue was unstable and was fixed separately, but with uniform accounts the run
  collapsed just the same.
- **Hedging.** With `--no-standby` it collapsed too.
- **Compiled-code quality.** With `-XX:TieredStopAtLevel=1` the event loop used 63% of a core against 61%, on a busy
  machine. So instructions were not the cost.

## Options

The same command with uniform accounts, one run each, on the idle machine. CPU is in cores, summed over the 8 nodes.

| Settings | Event loops | Kernel share of the machine | C2 in the first 14 s | Outcome |
| --- | --- | --- | --- | --- |
| ZGC | 7.8, saturated | 25% | 3.6 to 9.9 | Collapsed; stopped after 55 s |
| G1, 15 ms target, transparent huge pages, `-Xms2g` | 5.7 | 17% | 3.8 to 11.3 | 14,734/s, p99 107 ms, report 1.89 s |
| The same, `MaxInlineLevel=6`, `InlineSmallCode=800` | 6.0 | 17% | 1.8 to 6.9 | 14,863/s, p99 107 ms, report 1.76 s |

ZGC maps its heap from shared memory, for which this kernel's `shmem_enabled` is `never` (the usual default), and it
touches its whole heap before it reuses a page. The likely cost is therefore page faults and TLB misses on 4 KiB pages
under nested paging; that was inferred from the kernel time and not confirmed with counters. On the busy machine, G1
without huge pages used 60% of a core in the event loop, and with them 47%.

## Choice

G1 with huge pages and shallow inlining. G1 pauses where ZGC would not, but a 15 ms target is far inside the 200 ms limit.
On a machine whose `shmem_enabled` is `advise`, ZGC deserves another measurement.

## Pre-touching

With a growing heap, the first run on a fresh machine had young pauses of up to 178 ms, 13 false suspicions and 2,073
purchases over 200 ms. Later runs on the same machine paused for at most 68 ms, which points at the host's first touch of
each page. The heap is therefore fixed in size and touched at start-up, and a local node's default fell from 6 to 3 GiB
to keep that quick.

## Shorter pauses

Young pauses were 20 to 47 ms during the report, against a p99 target of 20 ms. What survived was receipts and keys in memtables,
cached blocks, and the arrays of running queries. These changes were not measured one by one:

- Receipts stay [in the log](wide-values.md), and a memtable row is words in arrays, with no object of its own.
- `MaxTenuringThreshold=1`: a survivor is copied at most twice.
- `MaxHeapFreeRatio=100`: with the default heap size G1 shrank the heap, and touched it again inside remark pauses of 500 to 870 ms
  on one-core machines. `-ClassUnloadingWithConcurrentMark` removes most of a 40 to 90 ms remark there.

Generational Shenandoah uses anonymous memory, so unlike ZGC it gets huge pages here. It was compared with G1 at commit b47a2ce,
on an otherwise idle 32-core virtual machine, three alternating runs. The three clusters of a run shared the machine and its disk,
on separate cores. Pauses are those of all nodes after their first 15 s, and CPU time includes start-up and the load.

| Cluster | Figure | G1 | Shenandoah |
| --- | --- | --- | --- |
| 4 nodes on 8 cores, 30 million tickets, 15,000 purchases/s | Median pause, ms | 10.3, 9.4, 10.2 | 0.06, 0.07, 0.07 |
| | Longest pause, ms | 41, 37, 40 | 0.8, 2.0, 3.5 |
| | Purchase p99, ms | 482, 297, 301 | 959, 387, 301 |
| | Report, s | 6.3, 4.6, 5.5 | 7.7, 5.7, 6.0 |
| | CPU, s | 410, 317, 325 | 382, 360, 356 |
| 4 nodes on 8 cores, 80 million tickets, no sales | Report, s | 1.93, 1.56, 1.64 | 1.86, 2.02, 1.70 |
| 3 nodes on 3 cores, 10 million tickets, 1,000 purchases/s | Longest pause, ms | 104, 34, 33 | 0.7, 3.4, 2.8 |
| | Purchase p99, ms | 28, 24, 25 | 49, 32, 24 |
| | Report, s | 4.2, 3.7, 4.3 | 10.6, 7.2, 6.6 |

The guess was that pauses set the p99. They do not: Shenandoah has almost none, and its p99 is no better. It costs about a tenth
more CPU, and on one core the report takes over half as long again. G1 stays, and its pauses stay at about 10 ms, not the few
that were the aim. In the one pause examined, 14.6 ms on a busy machine, copying took 4.7 ms and much of the rest was waking workers.

To try Shenandoah on nodes with cores to spare, set `LEPANTO_NODE_JAVA_OPTIONS` to
`-XX:-UseG1GC -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational`. ZGC was not measured again.

## One core

These are single runs on the machines of [the compilation entry](compilation.md).

- **Touching 2 GiB took 5 to 9 s of the start**, although a night uses 350 MB of it. `HeapPopulator` now does it after the node has joined: first an
  eighth at each end, where G1 allocates, and then the remainder with under 1% of the core. At one pace for the whole heap, the slowest machine still
  spent 6 to 9% of its core on it at the close.
- **The first two young pauses under traffic took 36 to 66 ms**, and later ones 5 to 16. They copied the state that recovery had just built. Two collections
  between recovery and joining took the first pauses to 9 to 22 ms.
- **The serial collector** with a young generation of 128 MiB paused for 4 to 13 ms, against 6 to 17 for G1. It was not kept: a statement that lacks memory
  requests a collection of the whole heap, which would stop sales.

The slow pace for the middle of the heap was later [given up](statement-scheduling.md#the-remaining-misses): large statements then met pauses of up to 270 ms.
