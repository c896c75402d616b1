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
