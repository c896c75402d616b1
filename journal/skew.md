# Hot keys

## Problem

A key with share x of the rows gives its owner 1 + Nx/(1 - x) times the load of the others, so at 1,000 nodes 0.1% doubles a
node. Groupings already aggregated frequent keys before the exchange. Joins did nothing: `bench skew` with
`skew_handling = off` shows up to 4.8 times the uniform time on eight machines, and one node spilling alone.

## Options

| Option | Assessment |
| --- | --- |
| Sample a prefix of the input, agree on the hot keys, then repartition | Rows are stored in key order, so a key that turns hot late is missed. Not built. |
| Each sender keeps what it finds hot, and the union of all senders' keys is broadcast | Clustered data makes different keys hot on every node, so the union grows with N squared. Not built. |
| Each sender only holds such rows back. The counts are added along the tree, cut to the top 2,048 at each level, and rows that are not hot overall follow in a second exchange | Built. Agreement costs one round, and only for inputs of 4,096 rows or more. |
| Copy the partners of hot keys into the one local join | Wrong for joins that report unmatched or matched partners, since each copy would be reported. |
| Split into three joins over disjoint keys: cold, probe stays, build stays | Built. Each is an ordinary join, and the broadcast one reconciles matches by row number. The same code lets any join type broadcast either side. |
| A grid for keys that are hot on both sides | Not built. Broadcasting the smaller side already divides the pairs evenly; a grid would only save memory. |

The sketch is one majority vote for each of at least 64N slots. It never overcounts, costs one array access for one row in 29,
and its threshold is cumulative: a late key is noticed when it has added a tenth to a node's load.

The first draft skipped detection below 32,768 rows. Two such inputs with 40% on one key make 170 million pairs on one node,
so the limit is now 4,096.

The owner of a hot key receives some of its rows before the senders notice. Taking those out needs two more passes over all
that it received. It skips them in the common case, in which only one side is hot and the partners are not reported.

## Measurements

[The benchmarks](../docs/benchmarks.md#skew) have the table. The gain of this change alone is the difference between its
columns for the join rows. Hot rows skip the exchange, so a skewed join is often faster than a uniform one.

A hot NULL gains least. Its rows are buffered twice, since they are held back like any hot key and only then recognized.

A first attempt to time this with eight local nodes on a machine that was busy with other work gave ratios from 0.5 to 1.8
in no pattern. Nodes that share cores also hide skew, because the hot node takes the cores that the others leave idle.
