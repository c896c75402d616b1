# Expression evaluation

## Problem

Scans need a few nanoseconds for each row. A division or overflow must not fail in a row that is NULL or that
a CASE, COALESCE, AND or OR does not reach. And there are hundreds of overloads, most of which are rare.

## Design

Passing a selection vector into every kernel would double each loop and keep the JIT compiler from vectorizing
it; this was not built. Instead only column references see the selection: they gather the selected rows, and
all kernels work on dense vectors. Unreached rows are then absent, so they cannot fail.

NULL rows are removed in the same way, except for kernels over longs. Those first run on whatever lies under
the NULLs, and only if that fails run again without them. Rare functions are one lambda over Java values.

Keyed statements evaluate the same nodes on vectors of one value, so each function exists once.

## Measurement

Filters on 4,096-row batches of random values, in ns of thread CPU for each row. Three runs after warm-up, on a
shared 32-core AMD EPYC with a load average near 50. The two versions ran two minutes apart, not alternately;
the unchanged CASE row shows the noise. Each change affects only its own row.

| Filter | First version | Change | After |
| --- | --- | --- | --- |
| `b < 50` | 1.4 to 1.5 | | 1.4 to 1.5 |
| `bit_count(a & 63) >= 3` | 1.9 to 2.1 | | 2.1 |
| `n * 2 > 900`, numeric | 2.4 | | 2.1 to 2.2 |
| `CASE` with two branches | 5.2 to 5.3 | | 7.1 to 7.2 |
| `b < 10 OR b > 80` | 10.4 to 12.7 | Mark selected rows; no three-valued vector | 5.3 to 6.0 |
| `b IN` five values | 8.3 to 8.4 | One pass for each candidate; no binary search | 2.1 to 2.4 |
| `s = 'region-7'` | 11.4 to 15.9 | Compare lengths first | 4.2 to 4.5 |
| `s LIKE '%n-7%'` | 58 to 59 | Skip to the next first byte after a mismatch | 30 to 39 |

The loop that writes the selection, at 1.4 ns, is most of a simple filter's cost. A SIMD compress is untried.

## Intervals

`'1 day'` equals `'24 hours'` but adds differently across a change of clocks, so no encoding has both SQL's
equality and all fields. The encoding starts with the span, which gives the order, and comparison operators read
only that. Hashing and sorting see all bytes, so the planner must normalize or refuse such keys.

## What the comparison with PostgreSQL found

- `text || text[]` chose the overload for "any other type" and returned a string. That overload is now one for
  each scalar type.
- An empty regular expression matched between the halves of a surrogate pair.
- The JDK prints two digits for subnormal floats that one digit identifies.
- Most other differences were PostgreSQL 15 wrapping around in `make_interval` and `age`. Lepanto keeps its errors.
