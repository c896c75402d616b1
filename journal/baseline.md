# The baseline

Later versions are measured against commit bd5254b. It is the first measured commit on which
draw night holds its rate:

```sh
bin/lepanto bench draw-night --nodes 8 --tickets 20000000 --rate 15000 --terminals 2000
```

One 32-core virtual machine (AMD EPYC, 128 GiB, one ext4 disk shared by all nodes), loopback, no throttles, history in the
page cache, live receipts of 2,000 bytes and none in the history. The nodes run the report for the first time, so it
includes their compilation.

| Run | Achieved rate | Seal | Settlement | Report | p50 | p99 | Maximum | Over 200 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First on a fresh machine | 15,433/s | 0.59 s | 0.29 s | 2.34 s | 29 ms | 316 ms | 594 ms | 2,073 of 50,137 |
| Third | 14,977/s | 0.13 s | 0.25 s | 1.73 s | 9 ms | 149 ms | 292 ms | 63 of 31,780 |

The second run tried other heap settings. By the workload's rule neither result time counts, because purchases took more than
200 ms.

An earlier commit, 36720e1cc322, already passed the demo and gave exact answers, but achieved only 8,552 purchases/s.
[garbage-collector.md](garbage-collector.md) and [commit-protocol.md](commit-protocol.md) record what changed between them.

## Alternating runs

The baseline and b59424b ran alternately on a fresh machine of the same kind, three times each without a warm-up run, with `--memory 3g
--tickets 100000000`. The median result time fell from 3.40 to 1.81 s, and the
median p99 from 547 to 19.9 ms.

| | bd5254b | b59424b |
| --- | --- | --- |
| Load | 21.7, 12.4, 11.4 s | 7.5, 6.7, 6.6 s |
| Seal | 0.19, 0.31, 0.28 s | 0.10, 0.10, 0.08 s |
| Settlement | 0.25, 0.25, 0.24 s | 0.17, 0.12, 0.11 s |
| Result time | 3.40, 3.41, 2.85 s | 2.85, 1.81, 1.64 s |
| Achieved purchases/s | 14,134; 14,902; 15,644 | 14,973; 14,983; 14,981 |
| Purchase p50 | 41, 48, 33 ms | 8.3, 6.0, 5.5 ms |
| p99 | 371, 566, 547 ms | **27.3**, 19.9, 19.4 ms |
| Maximum | 626, 895, 1,235 ms | 51, 37, 33 ms |
| Over 200 ms | 10%, 18%, 12% | 0 of 44,340; 28,757; 25,766 |
| Wait for the host | 91, 22, 1 s | 32, 2, 1 s |

| Median, ms | bd5254b | b59424b |
| --- | --- | --- |
| `prize_tiers` | 166 | 70 |
| `top_winners` | 186 | 82 |
| `retailer_sales` | 470 | 137 |
| `watched_purchases` | 224 | 254 |
| `replayed_winning_combinations` | 82 | 33 |
| `returning_players` | 181 | 83 |
| `popular_combinations` | 433 | 167 |
| `repeated_combinations` | 456 | 269 |
| `frequent_winners` | 319 | 443 |
| `top_spenders` | 372 | 146 |

- `frequent_winners` is slower in every run, and `watched_purchases` is within the spread. Both scan all history. The likely cause is that
  queries now [yield to sales](admission-control.md), which was not isolated.
- The worst result time of b59424b, on a busy host, equals the baseline's best. In the last pair the host delayed neither, and they took 2.85 and 1.64 s.
- The whole command is no faster: a median of 56 s against 52. A node now warms up for longer before it serves.
- Each commit ran its own load generator and terminal client, and a seed's rows differ between them. The baseline's client retried 14,000 to 18,000
  purchases in a run, and the new one none. So the latency gain is that of nodes and clients together.

## Earlier runs

Commit 2ff7050, with 100 million tickets and nothing else on the machine:

| Achieved rate | Load | Seal | Settlement | Report | p50 | p99 | Maximum | Over 200 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15,052/s | 7.5 s | 0.08 s | 0.14 s | 2.07 s | 6.1 ms | 22.5 ms | 50 ms | 0 of 34,655 |
| 15,050/s | 6.8 s | 0.11 s | 0.12 s | 1.72 s | 6.1 ms | 24.4 ms | 69 ms | 0 of 29,491 |
| 15,015/s | 6.8 s | 0.10 s | 0.13 s | 1.60 s | 5.8 ms | 23.9 ms | 60 ms | 0 of 27,636 |

A first comparison, with 200 million tickets, did not alternate. In the first run of f7adeb4 the virtual cores waited 112 s for the host, and in the others
5 and 3 s. Its result time was longer than the baseline's in two of three runs, and those waits do not explain the second. That size has not been run again.

| | bd5254b | f7adeb4 |
| --- | --- | --- |
| Result time | 4.6, 5.2, 3.7 s | 6.3, 5.6, 2.6 s |
| Purchase p50 | 49, 51, 30 ms | 8.3, 7.3, 5.5 ms |
| p99 | 472, 971, 211 ms | 61, 28, 24 ms |
| Maximum | 1,169, 1,541, 405 ms | 185, 70, 57 ms |

## The peers

The manual has the runs at 79c77fb. Much of their difference from the earlier ones below comes from the machine, because the unchanged peers
moved too. DuckDB's warm report took about 45% longer, and PostgreSQL's rate of purchases fell by about a third. To fit a quiet period of 20 minutes, both
comparisons ran at once on different cores. That was a mistake: the runs that overlapped most were the slowest of both transaction systems.

The earlier reports: three alternating runs beside smaller benchmarks, and a fourth at f7adeb4 with both systems at once on an idle machine.

| System | First report | Warm | `frequent_winners` in the first | Load |
| --- | --- | --- | --- | --- |
| Lepanto, 4 nodes | 1.21, 1.44, 1.09, 1.30 s | 0.78, 0.74, 0.74, 0.88 s | 0.28, 0.24, 0.22, 0.30 s | 16 to 18 s, both copies |
| DuckDB 2.0, in memory | 1.59, 1.48, 1.47, 2.04 s | 1.48, 1.32, 1.47, 1.58 s | 0.59, 0.56, 0.52, 0.61 s | 35 to 49 s |

The earlier transactions: three alternating runs at 033253c on an idle machine, with trials of 10 s.

| System | Receipts | Offered/s | p99, ms | Server CPU for each, µs |
| --- | --- | --- | --- | --- |
| Lepanto | None | 30,000 | 11, 14, 15 | 143, 148, 143 |
| PostgreSQL | None | 12,000 | 8, 9, 16 | 393, 389, 436 |
| PostgreSQL | None | 14,000 | 21, 13, 6,320 | 354, 372, 513 |
| Lepanto | 2,000 bytes | 20,000 | 14, 19, 18 | 227, 219, 222 |
| PostgreSQL | 2,000 bytes | 7,000 | 117, 22, 515 | 733, 735, 801 |

| Workload | Lepanto, a second | CPU, µs | PostgreSQL | CPU, µs | Ratio in each run |
| --- | --- | --- | --- | --- | --- |
| Purchases | 34,230; 47,219; 48,531 | 150, 100, 99 | 21,696; 18,713; 22,009 | 240, 345, 279 | **1.6**, 2.5, 2.2 |
| With receipts; PostgreSQL had 1.01 to 6.5% over 20 ms | 18,029; 32,152; 19,082 | 309, 152, 243 | 5,620; 8,731; 8,125 | 903, 690, 724 | 3.2, 3.7, 2.3 |
| `interactive` | 10,189; 11,780; 8,425 | 456, 386, 547 | 10,783; 13,019; 11,093 | 651, 547, 547 | **0.94, 0.90, 0.76** |

To tell the machine from the code, 033253c and 79c77fb then ran alternately, without receipts. Other work raised the load average from 6 to 12 in the
first three runs to 45 in the second of 79c77fb, and to over 70 in the last pair.

| | 033253c | 79c77fb |
| --- | --- | --- |
| pgbench, 256 clients, a second | 41,862; 35,426; 26,389 | 38,260; 38,076; 25,495 |
| pgbench, 128 clients | 32,051; 32,778; 20,051 | 30,343; 26,669; 20,214 |
| `jdbc` at 24,000/s, p99 in ms | 24, 27, 206 | 14, 18, 1,304 |
| At 30,000/s | 20, 17, 1,345 | 214, 95, 568 |
| Server CPU for each at 30,000/s, µs | 148, 146, 149 | 152, 150, 148 |

The old commit did not repeat its own figures either, and a purchase's CPU time at 30,000/s is the same within 3%. But the new commit's p99 at that rate was far
worse in the first two pairs. That rate is near saturation, where a small cost makes a long queue.

Five more pairs ran at a load average of 43 to 72, where neither commit held 30,000/s:

| Offered 30,000/s | 033253c | 79c77fb |
| --- | --- | --- |
| Achieved, a second | 27,214; 24,808; 27,098; 29,492; 27,697 | 23,980; 25,838; 27,459; 25,460; 27,164 |
| Server CPU for each, µs | 158, 151, 153, 151, 146 | 173, 153, 143, 160, 157 |

The new commit's medians are 4 to 5% worse, and lie within the old one's ranges. So a regression of a few percent is possible but not shown.
An idle machine would settle it.
