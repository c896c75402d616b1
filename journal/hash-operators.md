# Hash aggregation, hash joins and run-time filters

## Problem

The report spends most of its CPU in hash tables and selections. The first version passed its tests, but took 17 s of CPU
for the ten queries at 100 million tickets, and `top_spenders` took 200 ns for each row.

## How the figures were taken

The machine is a 32-vCPU AMD EPYC VM with 1 MiB of L2 for each core and 32 MiB of L3. **Other builds and tests ran
throughout (load average 40 to 145)**, so the figures are CPU time and are noisy: repeated kernel runs differ by up to 2x.

- *Report*: 4 local nodes with 2 GiB each, 100 million tickets without receipts, no sales, warm JVMs and caches. CPU time of
  the query, event-loop and ZGC threads of all nodes, median of 5 or 9 runs in one session for each version.
- *Kernel*: one thread, throwaway programs, nanoseconds for each row.

## Design

- One table, `WordIndex`, maps 64-bit words to ids for joins, groups and filters. A word is the key if that is one long,
  and otherwise its hash. Keys with equal hashes are compared in a separate pass that almost never finds a difference.
- Aggregate states are ordinary columns, so partial aggregation, exchanges, spilling and window frames share one merge path.
- Memory is never revoked. An operator gets two thirds of what is free, which leaves a share for those that start later.
  Revocation would use memory better, but needs every operator to be interruptible by another thread.

## What was tried

**One fused, branch-free probe loop was the wrong guess.** `words[slots[i]]` in one loop took 32% of `top_spenders`. The
second load depends on the first, and the misses did not overlap. One random access for each loop fixed it (kernel):

| Keys in the table | Fused | One access for each loop |
| --- | --- | --- |
| 4,096 | 3.4 | 2.7 |
| 131,072 | 7.9 | 4.2 |
| 1,048,576 | 47.3 | 17.3 |

The same mistake came back as a "well predicted" branch that verified each word, and took 21% of a probe profile.

**Letting each driver's table grow to a million groups was wrong too.** It reduced network bytes, but 32 drivers with about
20 MB each share one L3. Tables now stop at 48,000 expected groups, and a node merges repeated keys in partitions before
it sends them. Together with the split loops, `top_spenders` went from 4,434 to 1,761 ms. The two were not measured apart.

Kernels, each against the version before it. Old and new ran at the same time, once, except where a range is given:

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Exact filter on raw keys behind a one-bit test, in place of hashing and a Bloom filter | 5,000 keys, 40% NULL | 5.86 | 0.92 |
| Separate Bloom passes | 200,000 keys | 4.67 | 3.61 |
| Vectorized check that all rows pass | Range test | 1.68 | 0.14 |
| A branch when a sample has few matches | 0.1% pass | 1.45 | 0.49 |
| (cost of the sample, or noise) | 50% pass | 1.53 | 1.82 |
| `IS NOT NULL` reads the flags | 40% NULL | 2.37 | 0.38 |
| One lookup for a batch with one key | Join | 1.80 | 0.84 |
| Short strings hashed, copied and compared as longs | 960 groups of two strings, 3 runs | 55 to 79 | 25 to 46 |
| Build without atomic operations | 440,000 rows, one thread, 3 runs | 43 to 61 | 22 to 40 |
| Tags in the slots | Probe of 440,000 keys, a third match, 3 runs | 30 to 39 | 23 to 39 |

Tags cost small tables something: 20,000 groups took 8 to 11 ns with them, and 7, 8 and 16 without. Moving selective
filters first in a scan was not measured by itself.

**Packing buffered partitions** to whole bytes for each value gained nothing in CPU: 20 to 28 ns with it and 19 to 27
without, for 500,000 groups. Encoding and decoding took 10% of `top_spenders`. It was removed.

Report, CPU milliseconds:

| Query | First version | Cache-sized tables, and better build sides from the optimizer | Kernels above, packing, and G1 with huge pages |
| --- | --- | --- | --- |
| `prize_tiers` | 107 | 129 | 94 |
| `top_winners` | 167 | 194 | 143 |
| `retailer_sales` | 749 | 872 | 792 |
| `watched_purchases` | 784 | 975 | 592 |
| `replayed_winning_combinations` | 62 | 82 | 55 |
| `returning_players` | 336 | 355 | 289 |
| `popular_combinations` | 1,382 | 1,161 | 1,142 |
| `repeated_combinations` | 2,060 | 1,247 | 1,011 |
| `frequent_winners` | 7,361 | 1,785 | 990 |
| `top_spenders` | 4,434 | 1,761 | 1,523 |
| Total | 17,440 | 8,560 | 6,629 |

The last column leaves out G1's own threads. The optimizer accounts for most of the first gain in `frequent_winners` and
`repeated_combinations`.

**The first report is what users time, and the JIT compiler dominated it.** Wall time of the ten queries after a restart,
with an empty block cache; a second report took 1.3 to 1.7 s in every case:

| Start-up | First report, seconds |
| --- | --- |
| No warm-up of queries | 3.5, 3.9, 4.5, 4.2, 4.0 |
| Lower minimum invocation counts for tiers 3 and 4 (not kept) | 4.0, 3.9, 3.5 |
| Synthetic queries for 3 s, which under load allowed only one or two | 3.1, 3.5, 3.3 |
| Synthetic queries for 10 s (175 queries) | 2.2 (one run) |

The default is at most 6 s and 150 queries, which was not measured itself. It lengthens every start and rejoin by that time.

**Incomplete partition chunks of a fixed 1,024 rows** exhausted a 160 MiB heap with 16 drivers and 128-byte strings. Their size
now follows the memory limit.

## Headroom

- `retailer_sales` takes about 900 ns for each row, since two strings are hashed, compared and copied at every step of a
  two-level aggregation. Dictionary codes that survive a join and an exchange would remove most of that.
- A scan decodes all output columns before a join's residual condition drops 99.9% of the rows, as in `frequent_winners`.
- A selection in plain Java costs 0.7 to 1.8 ns for each row, and a lookup with its aggregates makes about eight such passes.
- One thread merges sorted runs, a row at a time.

[Scans, vectors and buffered rows](vector-kernels.md) takes up the first three of these, and [the first query](first-query.md) the warm-up.
