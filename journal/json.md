# json and jsonb

## Stored form

| Option | Gains | Costs |
| --- | --- | --- |
| A binary tree with offsets, as in PostgreSQL | A field in logarithmic time | A second set of functions for `json`, and a conversion for every output |
| Normalized text | One set of functions; output is a copy | A field takes a scan of the bytes before it |

Only the second was built. On documents of 75 bytes, reading is [about as fast as PostgreSQL or faster](../docs/benchmarks.md#savepoints-cursors-recursion-and-json).
`jsonb_set` takes 2.6 times as long; every constructed value passes through the parser again, which is the one place that normalizes and checks the depth.
Containment of a document of 300,000 keys in itself did not finish in 8 s, though it yields and can be cancelled.

## Why no library

Jackson was considered, and not measured. `json` must return the exact source text of a part, a scan must report its work and memory so that it can yield
and fail, and surrogates and the code point 0 need PostgreSQL's SQLSTATEs. A library would have replaced only the validation in `JsonParser`, and none of that.

## Equality

`1.0` equals `1.00`, so the text is not a key. Sorting, grouping and joins use an order-preserving key, as intervals use a normalized copy.
The first version encoded numbers through `BigDecimal`. Taking their digits from the text cut an equality filter on a million rows from 870 to 170 ms,
and a grouping from 840 to 370 ms. The machine was quieter in the second run, in which unchanged JSON cases ran up to 1.7 times as fast.

## Wrong answers that the comparison with PostgreSQL found

Lepanto has no composite values, so `to_json(t)` expands to the fields of `t`.

- For an unmatched row of an outer join that gave an object of nulls instead of NULL. A marker column in every outer join would change all plans.
  Instead a `NOT NULL` field decides, and a row of NULLs without one fails with 0A000.
- The alias of a one-column function means that column. Tracked by column, this leaked to a subquery that passed the column on.
