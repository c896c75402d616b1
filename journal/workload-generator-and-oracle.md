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

## Not tested

Citus was not available. Its dialect runs on plain PostgreSQL with stubs for the two distribution functions.
