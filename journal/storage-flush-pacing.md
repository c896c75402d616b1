# Flushes that do not stall the log

**Problem.** At 15,000 purchases/s on 8 nodes that share one disk, log syncs stalled for about 90 ms on all nodes at once, and caused
false failovers. Hash placement fills all 16 memtables at the same rate, so they reached 64 MiB together, and each was written at full
speed with one sync at the end: about 1 GB queued ahead of the logs.

**Changes.** They were measured together, not one by one.

- A file is synced after each 0.5 to 1 MiB.
- A checkpoint runs in steps, with timers between them, at 1.5 times the rate at which its memtables filled. That needs memory for
  1.67 memtables, which is below the limit of 2 at which the pauses stop. Timers, unlike sleeps, also work in the simulator.
- Each checkpoint's threshold is random between half and all of the limit, so copies drift apart.
- Retired files shrink by 4 MiB every 34 ms, since the test file system is mounted with `discard`.

**Measurement.** A temporary harness ran 16 stores in one JVM, each taking 11 MB/s of 2,000-byte rows, beside 16 files that each
overwrote and synced 44 KiB every 4 ms. It used one ext4 virtual disk on a busy 32-core machine, for 16 s and about 64,000 syncs a run,
alternating the versions. Writes were never paused in either version.

| Log sync | Before | After |
| --- | --- | --- |
| p50, ms | 0.6, 0.6, 0.5 | 0.7, 0.6, 0.9 |
| p99, ms | 6.6, 3.7, 3.5 | 4.4, 3.1, 10.3 |
| p99.9, ms | 59, 92, 125 | 6.7, 5.6, 20 |
| Maximum, ms | 467, 471, 426 | 20, 19, 32 |
| Over 50 ms | 79, 98, 85 | 0, 0, 0 |

**What did not work.** One run of each version on a whole cluster, at a load average of 100, showed 3 suspicions before and none after.
But both were short of CPU and neither held the rate, so those runs say nothing about purchase latency.
