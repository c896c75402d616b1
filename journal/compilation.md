# Compilation and start-up on one core

## Problem

On one-core machines the optimizing compiler (C2) took as much CPU time in a cold report as the queries, and 11 to 12% of the core during
sales before it. A node also needed 54 to 56 s to serve, of which 5 to 9 s went to touching its heap and 32 s to the warm-up.

Unless a section says otherwise, figures are from draw nights on six one-core virtual machines with 78 million tickets each, TLS and an
empty page cache. **Each line is one machine in one run, and the machines differ by up to 2x**, so only large differences count. The
lines are from the machines of middling speed. "Sales" is the 15 s before the close, about 30 s after the cluster was in sync.

## Floor

Without any warm-up a node serves after 10 to 20 s, of which about 4 s read its logs. The hot code of commits and queries costs C2 about
20 s with the default options, and the quick compiler (C1) 5 s. That time is spent before the node joins or while it serves, so the choices are
to make it smaller and to decide when.

## The ahead-of-time cache: not kept

JDK 25's cache holds loaded and linked classes and method profiles, but no compiled code. In a profile of a short warm-up, loading classes and
linking lambdas were 1.5 s of 17, and the two compilers 7.7 s.

With an incubator module the JVM does not archive its module graph, and the cache then links no lambdas and its profiles have no effect. The
experiment got around that by copying the Vector API's classes to the boot class path. These are CPU seconds of one warm-up on one core of a busy machine:

| Cache | With the incubator module | With the Vector API on the boot class path |
| --- | --- | --- |
| None | 17.7 | 22.0 |
| Without profiles | 16.5 | 17.3 |
| With profiles | 21.1 | 20.3 |

The warm-up was partly limited by time, which hides some of any gain. Profiles make C2 start sooner, not work less: it took 5.6 s with them and 3.7 s without.
The best case saves an eighth of a start. It needs a copy of JDK classes with six internal packages exported, a file of 65 MB, and a training run
of 23 to 33 s in each build. Try again when the Vector API is final, or when the cache holds compiled code.

## Compiler options

With the earlier warm-up, whose queries resembled the report:

| Options | C2 in the warm-up, s | C2 in sales | Event loop in sales | C2 in the night, s |
| --- | --- | --- | --- | --- |
| As before; two runs | 13.2, 13.0 | 11%, 12% | 7%, 9% | 2.2, 2.3 |
| Whole methods instead of on-stack replacement; in all lines below | 10.0 | 4.2% | 6% | 1.7 |
| C2 only for operators, storage and exchanges | 7.4 | 0.9% | **15%** | 1.2 |
| C2 only after 100,000 calls; a slower machine | 3.5 | 1.7% | **26%** | 1.2 |
| Inlining up to 35 bytes, and no pruning of untaken branches | 8.5 | 2.9% | 10% | 0.8 |
| Inlining up to 70 bytes, no pruning, and C2 after 2,000 calls | 11.7 | 2.9% | 9% | 0.9 |

The wrong guess was that 59 purchases a second do not deserve C2. They run with cold caches, where the size of code counts, and C1's code costs
about 6% of the core for good. Switching pruning off had failed on [large machines](failover-latency.md), where the event loop is
saturated. So only the first change applies to them.

With the present warm-up, which knows no workload, and the last line's options:

| Change | C2 in the warm-up, s | C2 in sales | C2 in the night, s |
| --- | --- | --- | --- |
| None | 11.4 | 2.6% | 1.5, on the fastest machine |
| A long queue neither raises thresholds nor drops tasks (**kept**); this run had no C2 for the planner, streams and class loading | 12.3 | 0.7% | 1.8 |
| The same, and loops after 300,000 iterations | 13.0 | 2.1% | 1.9 |
| The queue's change, and loops after 2 million iterations | 12.6 | 3.4% | 1.9 |
| The queue's change, C2 after 2,000 calls for the commit path and after 20,000 elsewhere | 8.2 | 0.6% | 1.6 |

The last line looked best, but [was worse in a whole night](#whole-clusters). A threshold of 2,000 for everything compiled over 4,000 methods, many of which are hot only during the start. Excluding packages by name
missed most of them. Less unrolling gained nothing that these runs could show, and was not kept.

**The earlier warm-up flattered the benchmark by about 0.8 s of compilation:** 0.9 s with queries like the report's, and 1.7 s with neutral ones.

## How much warm-up

| Warm-up | Serves after, s | C2 in sales | Event loop in sales | Both compilers in the night, s |
| --- | --- | --- | --- | --- |
| None | 13 | 8 to 10% | 16% | 5.0 in its first 40 s |
| 2,400 transactions | 34 | 2.6% | 14% | 4.1 |
| And 48 queries | 32 to 35 | 2.4 to 2.9% | 12% | 2.4 to 2.7 |
| 4,300 transactions and 143 queries | 42 | 0.6% | 11% | 1.9 |

The second line ran under a profiler, and waited 5 s for its peers. A start in 20 s is therefore possible only without a warm-up, and then the
night pays. The default favors the night, and `warm_up` offers the other choices.

A short time limit was tried and is harmful. The slowest machine then ran 440 transactions, spent 15% of its core on C2 and 25% on its event loop
during sales, and had 11% left. That machine decides the result time, so the warm-up ends by its count, and its limit is generous.

Not built:

- **Pausing C2.** The JVM has no such control, a quota needs a delegated cgroup, and a signal could stop the thread while it holds the JVM's locks.
- **C2 below the queries' priority during a query.** A thread cannot raise its priority again without a privilege.

## Whole clusters

All six machines had the same options, and the builds differed only by this work. Each column is one run, in this order. **The machines were faster in the last
one:** the network's tunnel took 5 to 7% of their cores, against 5 to 12% in the others. Its result time and latencies are therefore not all gain.

| | Before | 20,000 calls outside the commit path, loops after 300,000 | 2,000 calls everywhere, loops after 50,000 (**kept**) |
| --- | --- | --- | --- |
| A node serves after, s | 52 to 79 | 36 to 53 | 41 to 47 |
| C2 in sales | 7 to 21% | 0.8 to 1.9% | 1.1 to 2.6% |
| C2 in the night, s | 2.4 to 5.7 | 1.9 to 2.5 | 1.3 to 1.9 |
| Queries in the night, s | 2.8 to 4.0 | 4.0 to 4.9 | 3.4 to 3.9 |
| Purchase p99 in sales, and in the night, ms | 49, 42 | 29, 42 | 20, 24 |
| Slowest purchase, the first ones included, ms | 142 | 170 | 88 |
| Result time, s | 27.9 | 28.5 | 18.1 |

The wrong guess was to minimize the compiler's own time. What it saved with high thresholds, the queries lost in profiling code.

## Smaller changes

| Change | Gain |
| --- | --- |
| On one core the heap is [touched in the background](garbage-collector.md#one-core). | 5 to 9 s of the start |
| The warm-up's client derives each login key once, and the in-memory key store derives none. | These were the two longest compilations of a start, at 1.1 and 0.45 s. |
| The launcher's JVM builds only the `node` command, and has no C2. | 1.4 to 1.0 s from the second part; the first was not measured. |
| Queries warm up on two nodes with a long suspicion timeout, instead of three. | Not measured alone. |

## Two cores

Two nodes with two processors each shared three cores of a busy machine, with 30 million tickets and no sales. Three alternating runs:

| | Before | After |
| --- | --- | --- |
| Start, s | 25, 25, 25 | 20, 20, 22 |
| CPU time of the first report, s | 3.8, 5.0, 5.0 | 4.5, 4.8, 4.7 |
| Median of reports 7 to 12, s | 1.18, 1.31, 1.43 | 1.33, 1.19, 1.36 |

## Four cores

[Draw night at full rate](failover-latency.md#the-healthy-night-since-a870af9), on eight nodes that share 32 cores, had a median result time of 2.46 s at bcebc82
and 1.81 s at a870af9. Three suspects were each changed alone in 4b1f905. The four variants ran in this order, for three rounds, and every night was verified.
The longer warm-up has 210,000 rows instead of 70,000, up to 33 rounds instead of 11, and a compiler timeout of 3 s instead of 1 s. Its queries are the same.

| | 4b1f905 | Longer warm-up (**kept**) | No work stealing | No exchange compression |
| --- | --- | --- | --- | --- |
| Start-up, s | 24, 16, 15 | 21, 22, 21 | 15, 15, 15 | 15, 16, 15 |
| Result time, s | 4.59, 2.55, 2.60 | 2.53, 2.20, 2.37 | 3.24, 3.26, 2.66 | 2.53, 2.85, 2.53 |
| Purchase p99, ms | 87.7, 27.7, 22.0 | 25.6, 24.1, 25.1 | 38.1, 29.6, 25.7 | 26.7, 27.0, 26.6 |
| Maximum, ms | **287**, 64, 50 | 49, 55, 52 | 82, 70, 46 | 56, 58, 64 |
| `prize_tiers`, ms | 259, 104, 134 | 112, 93, 89 | 84, 129, 119 | 117, 121, 120 |
| `top_winners`, ms | 333, 105, 122 | 142, 109, 117 | 85, 115, 105 | 116, 132, 96 |
| `retailer_sales`, ms | 209, 147, 135 | 150, 128, 121 | 170, 160, 143 | 147, 159, 155 |
| `watched_purchases`, ms | 466, 297, 327 | 326, 271, 352 | 447, 309, 259 | 305, 335, 320 |
| `replayed_winning_combinations`, ms | 87, 51, 58 | 70, 33, 44 | 95, 43, 44 | 53, 72, 53 |
| `returning_players`, ms | 189, 108, 107 | 122, 81, 66 | 230, 96, 162 | 95, 112, 87 |
| `popular_combinations`, ms | 556, 297, 357 | 374, 274, 302 | 481, 395, 428 | 357, 372, 306 |
| `repeated_combinations`, ms | 702, 407, 314 | 295, 280, 299 | 407, 394, 315 | 279, 350, 261 |
| `frequent_winners`, ms | 989, 606, 567 | 486, 577, 539 | 793, 934, 603 | 658, 680, 642 |
| `top_spenders`, ms | 291, 233, 284 | 277, 196, 285 | 191, 334, 287 | 202, 277, 244 |

**The first round is weak evidence.** The virtual cores waited 65 s for the host in its first night, in which 60 purchases took over 200 ms, and 71 s in the
other three together. The later rounds waited 21 and 20 s in all.

- The longer warm-up beat 4b1f905 in each round, by 14% and 9% in the two quiet ones. It did not clearly change the p99, and its three parts were not measured alone.
  It adds 6 s to a start, and so to the time that fragments have one copy after a crash. Only nodes of at least the measured size use it: four processors and 3 GiB.
- Work stealing and compression were wrong guesses. Without stealing the quiet rounds were slower, and without compression one was slower and one faster.
- Most of the difference from a870af9 remains unexplained. That commit, whose warm-up resembled the report, did not run in these rounds.

## Covering every operator and column

The local figures from here on are from two one-core nodes with 78 million tickets each, without sales, on a host whose load made its cores two to three times slower than
when it is idle. They are one node's CPU seconds, and each is of one or two runs.

What C2 still compiled in a first report had never run in the warm-up: most pairs of an operator and an encoding, direct disk reads, and the strategies that only large inputs choose.
The warm-up is now the whole cross product of 14 templates and 15 columns under rotating strategies. It scans its rows several times through a view, which costs a hundredth of
loading more, and on one core waits for the compiler between statements. That replaced the separate, longer warm-up of [large nodes](#four-cores).

| Warm-up | C2 in the first report | Query threads in the first report | All threads |
| --- | --- | --- | --- |
| None | 3.8, and 1.1 in C1 | | 9.5 |
| 143 queries | 1.3 to 1.8 | 2.3 to 2.8 | |
| The cross product, `PerMethodTrapLimit=0` as before | 0.3 | 2.2 | 3.1 |
| The cross product, `PerMethodTrapLimit=1` (**kept**) | 0.6 | 1.9 | 3.1 |

On 16 one-core machines, a night with the last line still had 1.4 s of C2 and 0.2 s of C1, beside 2.9 s of queries. Before, C2 had 2.1 s there.

On two cores, that wait made the queries take 18.6 s instead of 13.5, and saved C2 0.1 s of a first report that was no faster. Such a node starts in 32 to 38 s on the busy host, of
which 10 to 15 s are transactions. **That is longer than the 20 to 22 s [before](#two-cores),** though the host's load differed.

### Code that never deoptimizes is not vectorized

The plan was kernels that compile once, with all their branches. But C2 needs a trap to predicate a loop's range checks, and many intrinsics need one too. Nanoseconds for each row:

| Loop | With traps | `PerMethodTrapLimit=0` |
| --- | --- | --- |
| Bitwise and | 0.17 | 0.41 |
| Bit count | 0.11 | 0.39 |
| Mixing a hash | 0.10 | 1.08 |
| Clamping | 0.05 | 1.36 |

So one-core nodes had run scalar loops. With a limit of 1, a method is discarded at most once for each reason. The median warm report took 2.39 s against 2.74 s.
A loop whose profile comes from batches of one to three rows is not vectorized either.

| Also tried | Result |
| --- | --- |
| `PerMethodSpecTrapLimit=0` | The Vector API loses its intrinsics, and a warm report takes 3.1 s. |
| `-XX:-UseFPUForSpilling` (**kept**) | A gather whose index was spilled to a vector register took 2.7 ns for each row. One noisy pair of warm reports took 2.16 and 2.51 s, the latter under a profiler. |
| Gathers without offsets (**kept**) | 0.85 to 0.57 ns for each row in the cache, and 11 to between 4 and 7 outside it. The Vector API's gather was no faster. |
| C2 after 12,000 calls outside the commit path | C2 has 11.2 s of the warm-up instead of 16.4, and the first report is the same. Not kept: library code of purchases would stay in profiling code. |
| No C2 for the planner and the set-up of operators (**kept** on one core) | C2 has 0.36 s of the first report instead of 0.42, in one pair of runs. The cost to unprepared statements was not measured. |
| A dynamic class archive | 12.2 s for the transactions instead of 13.8. Not worth a training run in each build. |

### Large compilations

C2 inlined the streams in `TableScan.planMorsels` to 26 kB of code. That took 0.45 s of a first report, while every kernel waited in the queue, and 0.63 s again after a
type in the streams' shared profiles had discarded it. These are single runs of two-core nodes with 25 million tickets each; the first ran under a profiler.

| | C2 in the first report | All threads | Longest compilation in it |
| --- | --- | --- | --- |
| Before | 0.74 | 2.1 | 0.45 |
| Streams and the exchange's senders are not inlined | 0.53 | 1.6 | 0.29 |
| Nor are the steps of planning a scan (**kept**) | 0.44 | 1.5 | 0.04 |
| And thresholds of 0.3 times for operators, with `PerMethodTrapLimit=1` | 0.48 | 1.5, and 0.3 in background work | 0.12 |

A warm report takes 0.7 s. What remains is about 60 methods of 10 ms each.

## Serving first

`warm_up = background` runs 500 transactions and one failover, joins, and runs the queries afterwards at a low priority, charged to the node's memory budget.

| | Serves after, s | Warm after a further, s | Purchases over 200 ms |
| --- | --- | --- | --- |
| Local, `all` | 40 and more | | |
| Local, `background` | 15 to 19 | 30 to 39 | |
| 16 machines on busy hosts, `all` | 42 to 100 | | |
| The same, `background` | 24 to 36 | | **117, of up to 1.5 s** |

The slow purchases came from one slow machine, whose commit path was still being compiled while it served. The limit on purchases matters more than the start, so this is not the default.

**The start in 20 s is given up,** after the ahead-of-time cache and this design. The floor without any warm-up is 9 to 10 s locally and 10 to 20 s on those machines, and
the two compilers need about 20 s more for code that keeps purchases within 200 ms. Only a cache of compiled code would remove that.
