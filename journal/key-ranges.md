# Key ranges

A join by `BETWEEN`, `OR` or a `LATERAL` range tested all pairs: 12 to 20 s for 1,000 rows and 10 million. `ORDER BY key LIMIT 20` and `max(key)` read every row.

Zone maps alone cannot fix the join. A table is hashed over 48 slices on three nodes, so one page spans tens of thousands of consecutive keys, and
1,000 scattered ranges touch every page. Seeking would take 48 seeks for each range. So the join merges each sorted probe batch with the build rows' ranges,
which also works for columns that are no key. The ranges still go to the zone maps, for when they are few or close together. Both reuse the
derivation of scan constraints, with the build columns as parameters.

For top-n, a threshold that the drivers share and tighten was rejected unbuilt: on a descending key every row of a row group is a new candidate.
A sample of one row group, chosen by its zone map, gives a bound that holds on every node, so it also holds for stolen slices.

The figures are for 20 million rows and 1,000 ranges of 10 keys, on the setup of [secondary-indexes.md](secondary-indexes.md), in ms. They are the last three of six runs,
and three runs of PostgreSQL 18, which returned the same rows.

| Query | Lepanto | PostgreSQL |
| --- | --- | --- |
| Join by `BETWEEN` | 73, 50, 50 | 15, 15, 18 |
| Join by `OR` | 85, 69, 74 | 5.5, 6.5, 6.4 |
| `LATERAL` sum | 104, 98, 88 | 5.8, 7.5, 6.1 |
| `LATERAL` with `ORDER BY` and `LIMIT` | 123, 84, 108 | 4.8, 6.5, 5.4 |
| `LEFT JOIN` by `BETWEEN` | 118, 109, 105 | 5.0, 7.6, 5.8 |
| `ORDER BY id LIMIT 20` | 21, 29, 13 | 0.3, 0.6, 0.4 |
| The same, descending | 16, 12, 16 | 0.2, 0.3, 0.3 |
| `max(id)` | 10, 13, 7 | 0.3, 0.4, 0.4 |

Before, the last three took at best 75, 145 and 44 ms, while tests shared the cores.

The joins still decode the whole key column, so they stay 3 to 24 times slower than a B-tree. A `LATERAL` subquery with only a lower bound and `LIMIT 1`
still forms all pairs above that bound, and ranges of text or `numeric` are not searched.

## Keys for each slice, and keyed top rows

Short ranges of an integer distribution key are now enumerated, and each slice seeks only the keys that hash to it. `ORDER BY key LIMIT` and `max(key)`
became keyed statements that read one end of each slice. [The benchmarks](../docs/benchmarks.md#key-ranges) have the figures.

The joins still miss PostgreSQL's time. Its 1,000 ranges are 1,000 descents to adjacent rows. Hashing turns them into 10,000 separate keys, and at 1 µs
for each that is already twice PostgreSQL's whole query. In the profile of the join by `BETWEEN`, reading and decoding pages takes 21% of the query threads' time,
planning the scan 13%, and building the index of ranges 11%.
