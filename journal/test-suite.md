# A test suite that does not depend on the machine

## Problem

The first run of the whole suite took 1,076 s on 32 shared cores with a load average of 40 to 110. The
`integration` module took 851 s of that, in one JVM, and the promise checks alone 345 s.

One test failed. A psql script got 40001 from a failover although no node had failed: a starved
process misses the 60 ms suspicion timeout.

## Options for needless failovers

| Option | Result |
| --- | --- |
| Retry after 40001 in every test | Not built. It would hide real conflicts, and psql scripts cannot retry. |
| A JVM option for all test nodes | Not built. It would also change the timing of the fault tests. |
| The node setting `suspicion_timeout_ms`, 30 s in tests without injected stalls | Chosen. |

## Parallel JVMs

Clusters chose ports that were free at that moment. With parallel JVMs, a second cluster could take the
port of a node that was starting or had been killed. Each node's ports are now guarded by a bound socket
on another port, which the kernel releases when the test's process ends.

## What the new tests found

- `ORDER BY` inside an aggregate put `'24 hours'` before `'1 day'` and ignored the next key, because only
  the keys of sorts, windows, groups and joins were normalized. `min` and `max` of `numeric[]` compared
  bytes too, and are now refused.
- `count(DISTINCT text)` over 2,000,000 values of 128 bytes ended a node with OutOfMemoryError:

| Heap | Drivers | Result |
| --- | --- | --- |
| 160 MiB | 16 | OutOfMemoryError |
| 160 MiB | 2 | Correct, 6.6 s |
| 256 MiB | 4 | Correct, 3.6 s |
| 512 MiB | 16 | Correct, 3.0 s |

These are single runs on two nodes of the loaded machine. They suggested memory for each driver that no
account sees. Two changes followed: a node runs at most one driver for each 16 MiB of query memory, and
the chunks of partitioned buffers shrink with the memory limit and the driver count. The first suffices
for this test; the second was not measured without it. Much wider rows have not been tried.

## A coverage assertion that depended on the clock

`DrawNightTest` required a rejected debit in its short run, and failed once without one. Purchase ids contain the wall-clock
time and choose the account, and only 0.5% of debits reach a nearly empty account. `TerminalTest` now produces such rejections
from fixed ids and checks the balances, and `DrawNightTest` keeps its other assertions and its run unchanged.

## Review of the tests that changed after bb6f052

A model that wrote none of these changes read the diff of the modified and deleted tests up to 0cd329e, except pure additions, and
the lines that new tests lost after their first commit. It found no seed, timeout or workload that was relaxed to make a failing fault test pass.

| Test | Change | Verdict |
| --- | --- | --- |
| `TransactionCluster`, under `RandomFaultTest` and the scripted tests | The first scrub came after 250 ms instead of 5 minutes. | **Weaker:** damage was repaired early instead of staying latent. The 128 seeds pass without the scrub too. The default is restored, and the seeds run both ways. |
| `ExchangeTest` | The lost page of `shareRows` became a lost chunk of a gather and of a repartition. | **One case lost, and restored.** The rest is stricter: credit is checked on every node, and broadcasts by value. |
| The promise check, 966b382 | Two more clients force write skew and a moving snapshot. | Stricter. No assertion, seed or duration changed. More clients change the order of a seed's faults, but not their kinds. |
| `RetentionTest` | Its size limit changed before its first commit, so the history lacks the earlier value. Later it began to wait for the row count before it reads the size. | Strict enough, judged by a planted bug: without the purge of bulk deletions, 77.4 MB remain against a limit of 72.6 MB, and it fails. The wait adds an exact assertion. |
| `SimulatedCluster`, `ValueList` | The production scrubber replaces the test's own, at the same 700 ms. | As strict. It also repairs logs, but the injector already forced that with a restart. |
| `QueryFailoverTest`, `Strategy`, `TpchTest` | More fan-outs and strategies; the same 13 digits. | Stricter. |
| `KeyedExecutorTest` | Keyed reads no longer record scans. | Follows the design. The transaction simulator and the interactive appends check their validation. |
| `AdmissionControllerTest` | Deleted with its class, which watched the event loop. | Replaced by the test of the new controller, which keeps the floor and the recovery. |
| `TerminalClientTest` | A refused terminal tries the two home nodes in turn, not together. | Follows the design; exact as before. |
| `console-test.js` | The amber share of the ring must exceed 1%, not 3%. | Follows the drawing, which now colours only the added share. A healthy ring must still have none. |
| `WindowTest`, `ParserTest`, `BackupRestoreTest` | A refusal became a feature. | Each asserts the new behaviour. |
| `OptimizerTest` | One expected plan lost a `NOT (id IS NULL)` filter. | Still compares the whole plan. |
| All others | New cases, new parameters, moved helpers, formatting. | As strict. |

## Review of the tests that changed after 1492921

A model that wrote none of these changes read the diff of the modified tests up to f7adeb4, the simulator's fault injector, `bin/test` and the
draw night's verifier. Up to 692962f it also read the lines that new tests lost after their first commit. No test was deleted, and no fault test has
a relaxed limit, timeout, workload or seed. Nothing had to be restored.

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's `FaultInjector` | The final repair also ends a full disk. | As strict. That fault lasts up to 4,096 ms and the repair waited 4,000, so it could start an empty node on a full disk. The faults drawn, the invariants and the recovery limit are unchanged. |
| `ExchangeTest` | The first chunk may have 32 KiB instead of under 16, and a later one must exceed 48 KiB instead of 32. | Follows the design: chunks now range from 32 to 64 KiB there, so it requires growth by 1.5 times instead of 4. A size that does not adapt still fails. |
| `AdmissionControllerTest` | The case for late heartbeats now uses late commits, and lost its assertion on the CPU share. | The heartbeat signal was removed, since it had no caller. The floor and the urgent bytes are asserted as before. |
| `OverloadDetectorTest`, new | Its bound is twice a constant that rose from 10 to 25 ms. | Looser in milliseconds, because the design changed. It injects no fault. |
| `StragglerDetectorTest`, new | A node is dropped after two queries instead of one. | Follows the design, and asserts the state after the first too. |
| `BenchCommandTest` | Sales last until the report ends, not 3 s. | Follows the new options; the same assertions. |
| `Verifier` | The oracle runs last. | The same comparisons. |
| `NettyNetworkTest`, `Strategy`, `ScalingTest` | A second traffic class, forced pruning, a delayed commit. | Stricter. |
| `bin/test` | A missing gcc is an error instead of a warning. | Stricter. |
| The promise check, 3939203 | A third kind of bulk write, by the reviewer. | No assertion or fault changed. The two other kinds now have a third of the batches each. |
| All others | New cases, renamed operators, new parameters, the PostgreSQL server's port. | As strict. |
