# The first query on a node

## Problem

Draw night runs the report once, so the time that counts is that of code which has not yet run on real data. On a node
without any warm-up the first report took 6.5 s and the thirtieth 0.8 s. More Vector API kernels made that worse, since
the API is an object-per-vector library until the optimizing compiler (C2) has compiled it.

All figures are for 100 million tickets on 4 nodes that share 8 cores, after a restart, with the data in the page cache.
**Other work shared the machine, and identical runs differed by up to 2x**, so each line is one run and only large
differences mean something. Compile times are those that `-XX:+PrintCompilation2` printed on one node.

## What the time was

In a profile of the first report, the compiler's threads had 49% of all CPU time, and one uncompiled vector kernel 9%.
During a warm-up of 12 s, C2 was busy for 11 s, mostly with other things: linking lambdas (2.0 s), the Vector API's
fallback code (0.7 s) and the load of the scratch tables. Then the first report discarded 37 compiled methods, because it took
branches that the warm-up never had. Each had its whole pipeline inlined, so it was slow to compile again: 364 ms for
`ScanDriver.scanMorsel`, and 207 and then 504 ms for `PartialAggregator.accept`. Meanwhile its loops ran in profiling code.

## What was tried

| Configuration | First report, s | Its CPU time, s | C2 time in it, s |
| --- | --- | --- | --- |
| No warm-up | 5.0 to 7.0 | | |
| Wider warm-up queries for 8 s | 3.5 | 21.4 | |
| The same, vector kernels compiled early, and no branch pruning (`PerMethodTrapLimit=0`); not kept | 2.7 | 17.9 | |
| Wider queries for 20 s, vector kernels compiled early | 2.7 | 12.3 | |
| The same for 12 s | 2.2 | 14.2 | 1.74 |
| And batch methods not inlined, start-up classes kept from C2, and scratch nodes with memory for several drivers | 1.2 | 6.5 | 0.42 |

The three parts of the last line were not measured apart. A later run of it, while the machine ran everything about half as fast,
took 3.6 s: the time limit then ends the warm-up before C2 has caught up.

- **A longer warm-up alone was the wrong guess.** At 20 s the compiler still had 39% of the first report.
- **Switching branch pruning off** prevents the discards, but applies to the whole JVM, commits included. Warm reports took
  5.2 and 5.7 s of CPU with it, against 4.7 and 3.8 s without.
- **Not inlining batch methods** costs one call for each 4,096 rows. A new branch then discards one small method, whose callees
  stay compiled. About 35 to 45 methods are still discarded in a first report, but most compile again in under 30 ms.
- The vector kernels compile after a fiftieth of the usual calls, and the calling thread waits for that. Only nodes that warm up
  wait, because on others the first caller could be the event loop.

## A kernel that stayed slow

Switching the vector kernels off made three queries faster in three alternating rounds, which made no sense. Profiles of all four
nodes showed why: on one of them `combineBits` ran the API's fallback code for good, and took 8% of that node's CPU time while the others
waited. Its loop called `bits.or(next)` on the vector that it carried. C2 knows no exact class for such a value and relies on a
type profile, which is probably too young or shared with another species. Every kernel now calls the operation on the vector that it has just loaded.
Afterwards no node had more than 0.2% of its samples in fallback code.

## Headroom

The first report still uses about twice the CPU time of a warm one. Of that, the compiler has a third. A warm-up
cannot take every branch, since some are rare by design, such as a hash collision at the edge of a build task's range.

## A warm-up that knows no workload

The queries above had grown to resemble six of the report's ten. They are now the cross product of 13 operator templates and 11 columns.
[Compilation](compilation.md) has what that cost, and the later compiler options.
