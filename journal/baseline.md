# The baseline

Later versions are measured against the tag `baseline`, commit bd5254b6dc4f. It is the first measured commit on which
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
