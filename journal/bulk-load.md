# The cost of loading

## Problem

The target is 1 million tickets a second for each core, which is 1 µs of processor time for a ticket and a third of a
purchase, both copies included. Loading took about 1.7 µs, and nobody knew the generator's share. One COPY was also parsed
on one thread. `bench load` now prints the processor time of the nodes and of the generator separately.

## Parallel parsing

A CSV record can contain line breaks, so the stream cannot be cut at arbitrary offsets. Threads take turns to find the next
4,096 records, eight bytes at a time, and parse them in parallel. The speed of a single connection was not measured before
or after.

That had a cost which was not foreseen: rows used to reach a fragment nearly in key order, and now arrive as interleaved
runs. Sorting them took 12% of the time of the query threads.

A duplicate key is found only at the end, on the node that stores it. The line number therefore travels with each row, and
that node keeps 16 spillable bytes for it. Keeping them on the gateway was rejected, because the error would have had to
carry typed key values back.

## Profile and changes

100 million tickets, four nodes on 8 cores of a busy machine, with the profiler attached and the nodes' warm-up off.

| | Runs | Nodes, CPU seconds | Generator | Elapsed | Bytes a ticket |
| --- | --- | --- | --- | --- | --- |
| Before | 2 | 252, 196 | 36, 29 | 39.9, 30.7 s | 14.1 |
| After | 1 | 133 | 24 | 25.0 s | 13.3 |

The generator did not change, so its time shows how much the machine's speed varied. The nodes used 7.0 and 6.8 times the
generator's time before, and 5.6 times afterwards. The changes were made together; their shares of all samples in the nodes are:

| Change | Before | After |
| --- | --- | --- |
| Keys are compared as two longs, and a merge skips what is in order | 6% | 3% |
| A binary record that has arrived in full is scanned without refill checks | 4% | 3% |
| Transactions of 1,000,000 tickets instead of 500,000, so that no segment is small enough to be compacted (all background threads) | 11% | 3% |

## What remains

The target is missed. After the changes the profile is flat: 28% of the nodes' time is the JIT compiler, a fixed cost of
each process; 20% is the event loop and transport; 11% is encoding and 8% parsing. Without the compiler the nodes would be
at about 1 µs a ticket, which is an extrapolation. The cores were 78% busy, since a stream waits while its transaction
is encoded, logged and committed. The loader now opens up to four connections for each of its cores instead of two; that
was not measured on separate machines.

## Loading hundreds of nodes

A COPY was a transaction on all N fragments. At 256 nodes, a million tickets would give each a segment of 4,000 rows, for a snapshot, a
task, a barrier and two log records on every node, and any failover would abort every COPY in flight. This was reasoned from the code,
not run. Sixteen one-core machines had loaded 150,000 tickets/s each.

| Option | Verdict |
| --- | --- |
| N million tickets in a COPY | Rejected on paper. One core parses for minutes, only 78 of 256 nodes would be gateways, and each node would buffer for all of them. |
| A COPY for one fragment, routed by the client | Built, as the option `FRAGMENT`. Its snapshot asks only its participants, and the deciders of what is prepared there. |
| Routing by generating everything and dropping other fragments' rows | N times the work. |
| Routing ids, and generating a purchase from its id | Built. It changed the rows of every seed. |

Six nodes with TLS and 2 GB heaps, each pinned to one core together with its own generator, loaded 30 million tickets each in 39 to 46 s from
a cold JVM: 650,000 to 770,000 a second, in about 100 files for each copy. Those cores are not the virtual machines', whose network costs more.
On 32 nodes, with six of them paused for 0.7 s each during the load, all answers were verified.

Larger segments first came from buffering 64 MiB of growing vectors for each statement. Rows are now packed as they arrive, in about 12 bytes
instead of 54 or more. That, and parsing binary data a column at a time, were measured only together with routing: in profiles, parsing
fell from 12% of the nodes' time to 3.6%. The profile is flat again: the JIT compiler 29% in the first ten seconds, encoding 22%, the event loop 17%.

## Beside sales

The guess was that chunks delay commits in the shared log. Purchase latency in intervals of 250 ms showed something else (4 nodes on 16 cores,
7,500 purchases/s, 20 million tickets, a busy host, one run each). All of the damage came in the first second.

| Build | Before the load, p99 | Its first second | The rest of it | Maximum |
| --- | --- | --- | --- | --- |
| Encoding paced, one chunk in the log while commits are late | 22 to 70 ms | 218 to 329 ms | 18 to 56 ms | 466 ms |
| Also DDL and COPY in the warm-up, and 2 s between `CREATE TABLE` and the load | 19 to 36 ms | 17 to 104 ms | 18 to 37 ms | 149 ms |

Sales alone kept each event loop 72% busy. In the load's first half second the nodes and the generator used 15 of the 16 cores, and the loops
waited for a core for a quarter of the time, which saturated them. The controller's share of time does not limit COPY: each thread parses a whole
block of about 1.5 ms in every period of 4 ms. So COPY got a byte rate with a slow start (`LoadRate`). With it, and no gap after
`CREATE TABLE`, the p99 was 23 ms and the maximum 60 ms, and the load took 16.4 s instead of 5 to 6. The warm-up's own gain was not isolated.

Sending segments outside the log was not built. The steady part of a load showed no delay for it to remove, and a second channel would need its own
recovery at every failover. It would halve the disk writes of a load.

On a quiet host, three runs on 8 nodes at 15,000 purchases/s had a p99 of 16, 16 and 26 ms during the load, and a maximum of 83 ms.
Earlier ones shared the host with other work. Three had a p99 of 100 ms to 15 s before the load began, and maxima of 0.6 to 19 s during it. Two more,
at load averages over 200, did not finish within their time limits, one of them 70 s into the load. A 4-node run beside a disk-bound benchmark had a maximum of 821 ms.
