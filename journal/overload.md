# Keeping a brief slowdown from becoming a lasting overload

## Problem

At 15,000 purchases/s on 8 nodes, a stall of a few hundred milliseconds could leave the cluster saturated for the rest of the
run. Once all 2,000 terminals have a purchase outstanding, latency is at least 2,000 / 15,000 s = 133 ms. That is above the
50 ms hedge delay, so every purchase was sent twice and then read back, which more than doubles the work.

## Options

| Option | Assessment |
| --- | --- |
| No hedging | A paused gateway then costs its terminals the whole attempt timeout. |
| A budget of hedges for each terminal | A terminal that has spent it misses the 200 ms limit in a real failure. Not built. |
| A hedge delay of at least three times the terminal's average latency | Built. It stays at 50 ms while the cluster is healthy. |
| A lower OS priority for query threads | Not built: the guest was only about 70% busy during the report, so priority had nothing to arbitrate. |
| Throttling queries by the event loop's lateness | Built, as `AdmissionController`. |

## Result

Before, at commit 520b368, one of two runs collapsed and the other had a p99 of 644 ms, on a host that was stealing CPU time.
After, at bd5254b, three of three held the rate, with a p99 of 149 to 316 ms. Early lock release landed between those commits
too, so the gain of each of the three changes by itself was not measured.

## A tighter target failed

A commit waits for an event loop about seven times, so a target of 1.2 ms instead of 4 ms looked right. With
`--nodes 8 --tickets 100000000 --rate 15000 --terminals 2000 --fault kill`, three alternating runs on 32 cores:

| Target | Report | Purchase p99 | Maximum | Over 200 ms |
| --- | --- | --- | --- | --- |
| 4 ms (f9faf8a) | 3.7, 3.6, 3.0 s | 491, 316, 285 ms | 922, 768, 596 ms | 7,067; 2,300; 1,502 |
| 1.2 ms (60923c5) | 5.5, 4.2, 3.8 s | 828, 330, 401 ms | 1,829, 635, 866 ms | 21,033; 3,851; 5,422 |

The report got longer and purchases no faster, so the target is 4 ms again. Queries are not what makes the loop late here.
Sales alone keep each loop at about 70% of a core (about 370 µs a purchase, a third of it in system calls, the rest spread
flat), and the dead node's neighbour takes over a second primary. The next step is less work on that one thread: client
sessions on their own loops, and fewer copies of each receipt.
