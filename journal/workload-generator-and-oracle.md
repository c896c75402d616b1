# Generating and checking draw night

## Problem

The target is 20 billion tickets, loaded from many machines. The answers must be checked at that scale by
something that shares no code with the engine, and every live purchase must be read back with its receipts.

## Choices

**Blocks, not rows, are the unit of random access.** A purchase has 1 to 10 tickets, so the position of
purchase n among the tickets is unknown without generating all earlier ones. Hashing each purchase id would
give only about T tickets. Instead each block has an exact ticket count and its own seed, and its last purchase
is cut short. T is then exact, and a block costs nothing to find.

**A live purchase is a function of its id.** The ledger keeps about 40 bytes for a purchase in its file, not its
6 KB of receipts, and the read-back regenerates every byte. Three receipts at 15,000 purchases/s would otherwise
be 90 MB/s of ledger.

**One arrival schedule for all terminals.** A Poisson process in each terminal needs no dispatcher, but a raffle
race and a double claim need two terminals at the same instant. One thread hands requests to virtual threads.

**Ledgers instead of interval histograms.** A seller in another process does not know when the draw closes or the
report ends. Per-second histograms would blur a report that takes under a second, so the ledger keeps each
purchase's two times and the verifier builds the histogram.

**The rate is measured over at least 20,000 purchases where 10 s allow it.** Over a 0.3 s report at 1,000/s the
Poisson noise alone is 6% (computed, not measured), which would look like a missed rate. Latency keeps the exact
interval, and counts every purchase that overlaps it, so a stall that outlasts the report is not lost.

**Two oracles.** DuckDB needs all rows stored, so it checks only up to 5 million tickets. The Java oracle needs
memory for the players and one draw. The tests compare the two at four scales and hot shares, and plant wrong
answers, wrong rows and wrong ledger entries, each of which a check must report.

## Measurements

AMD EPYC virtual machine, 32 cores, shared with other builds (load average 5 to 10). History receipts 0 bytes.

| Work | Result |
| --- | --- |
| Generate 100 million tickets, one thread, 3 runs | 6.27, 6.34, 6.27 s: 16 million tickets/s |
| Allocation in that run, once warm | 213 KB in all, which is the one batch |
| Java oracle, 100 million tickets, 8 threads, 3 runs | 3.1, 3.6, 1.6 s |
| Java oracle, 1 billion tickets, 8 threads, 3 GB heap, 1 run | 19 s |
| PostgreSQL 15, no standby, 10 million tickets, 3,000 purchases/s of 2,000 bytes from 64 terminals, 1 run | verified; result time 3.7 s; p50 1.4 ms, p99 67 ms, maximum 100 ms |

The generator takes 63 ns a ticket, several times the first guess, and has not been profiled. The loader
generates each block twice, once for each table. That is still eight times the target of a million loaded tickets
a second for each core, so it was left alone.

## Checking at full size

At 20 billion tickets, one machine regenerated the whole history after every run. Before that, 256 machines had to stay up while it
fetched and compared every live receipt. The runs below alternate, on the same virtual machine at a load average of 60 to 160. Compare
them only run by run.

### The oracle in parts

Eight of the twelve answers come from sums, sets and lists that can be merged. The other four scan draw 40, and three of them first
need the complete counts of a draw's combinations. So a summary file holds the eight states and those counts, and `verify` scans draw 40 again,
which is a fortieth of the history. A part takes an equal share of every draw, because draws differ in cost.

| User CPU seconds, four cores | One pass (fa35fc0) | Mergeable (08cad86) | With the prefetch repaired |
| --- | --- | --- | --- |
| 1 billion tickets in one process | 143, 192, 150 | 137, 177, 128 | 116, 166, 124 |
| The same in 8 parts, summed; one run | | | 144 |
| Merging those, and the answers | | | 10.8, 10.1, 10.5 |
| Part 0 of 32 of 20 billion | | 108, 106, 78 | 101, 91, 72 |

All versions and the merged parts gave answers with one hash, and the last two wrote files with one checksum. The parts save no work in all. They
leave less than a tenth of it to each run. Their cost is size: each part meets players from the whole range, so 32 files of 308 MB
make 10 GB, and 256 of 78 MB make 20 GB (both extrapolated from part 0). A part also allocates counters for all players, and at
20 billion tickets fails in a heap of 1 GiB.

**An ineffective prefetch.** Atomic updates of a large array miss the cache one after another, so each batch first reads its counters.
The first version discarded those values, on the guess that the JIT compiler keeps a volatile read. Passing them to
`reachabilityFence`, and using them directly in `repeated_combinations`, took 3 to 15% less CPU time in all six pairs above. The generated
code was not inspected, and the two edits were not measured apart.

### The read-back

`--phases verify` of each version on one finished night: 3 nodes, 8 cores, 6 million tickets, and 149,499 purchases with receipts of 2,000 bytes.

| Version | Traffic | Cluster needed for | All checks |
| --- | --- | --- | --- |
| Fetch each receipt, and compare it at once (fa35fc0) | 1,730 MB | 5.3, 7.0, 5.5 s | 7.0, 10.0, 7.4 s |
| Fetch `sha256(receipt)` instead (82ed223) | 90 MB | 4.3, 7.0, 3.9 s | 6.2, 10.0, 5.8 s |
| Fetch all tables first, and compare afterwards (0627cfc) | 90 MB | 3.0, 2.0, 1.9 s | 8.9, 6.0, 5.6 s |

Digests alone cut the traffic 19-fold but gained little time on loopback, because the verifier regenerated and hashed the receipts between
its queries. The last version was chosen. It holds all fetched rows in memory, in packed arrays. With digests, draw night no longer tests
a receipt's way back to a client; the [promise check](../docs/guarantees.md#workloads) compares such values byte for byte.

## Not tested

Citus was not available. Its dialect runs on plain PostgreSQL with stubs for the two distribution functions.
