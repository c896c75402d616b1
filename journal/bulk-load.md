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
