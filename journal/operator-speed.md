# Operators and functions beside DuckDB

## Problem

The warm report took 0.51 of DuckDB's time, against a target of 0.35. Unseen analyst queries ran level with DuckDB, and some kinds took 4 to 7 times as long.
Other work kept the machine at a load of 20 to 45 on 32 cores throughout.

## Which DuckDB

The report at 100 million tickets on 4 cores, in seconds; one series each. The second column ran beside other work on the same cores.

| Version | From a file that 2.0 wrote | From its own copy in memory | `frequent_winners` in the latter |
| --- | --- | --- | --- |
| 1.4.4 | 3.89 | | |
| 1.5.0 | 3.31 | | |
| 1.5.1 | 3.57 | 2.33 | 0.54 |
| 1.5.3 | 3.47 | | |
| 1.5.6 | 3.32 | 2.29 | 0.53 |
| 2.0 | 3.38 | Disturbed | 5.4 |

Sharing one file was the wrong method: every version then needs about 2 s for `frequent_winners`. On tables that it has built itself, 1.5 needs a quarter of
that, and the written join order, which helped 2.0, doubles it again. The other nine queries took 2.0 1.23 s from the file, and 1.5 about 1.45 s.
The benchmark now uses 1.5.6 without a join order. Its tables lose their `CHECK` constraints, which its appender fails on valid rows. Versions 1.5.2, 1.5.4 and 1.5.5 were not tried.

## The report

No frame has over 7% of the report's CPU time, and the largest is the copy of blocks from memory. Two runs of one build differed by 30%, so
the cluster could not show changes of this size. These are one thread's nanoseconds for each row, in three alternating runs, with data in the cache:

| Change | Before | After |
| --- | --- | --- |
| An exact filter searches its keys in a sorted batch (11 of 4,096 rows match) | 1.50, 1.48, 1.07 | 0.39, 0.36, 0.55 |
| Bloom blocks of 32 bits, tested by the exact filter's vector kernel; 16 pieces, with hashing | 5.9, 6.7, 7.3 | 2.3, 3.3, 2.5 |
| An array in place of hashing: one key of up to 20,000 values | 1.79, 2.41, 3.15 | 0.69, 0.51, 0.51 |
| The same, two keys of 84 combinations | 2.85, 3.29, 3.79 | 0.65, 0.66, 0.65 |
| The buckets of top groups in one pass | 0.26, 0.25, 0.25 | 0.12, 0.12, 0.10 |
| Minimum and maximum in one pass, when packing | 0.56, 0.34, 0.38 | 0.29, 0.29, 0.23 |
| No fill before the first key is hashed | 0.16, 0.17, 0.19 | 0.11, 0.12, 0.11 |

The Bloom filter has 16 bits for each key in place of 14, so it sends 14% more. Three changes were not measured apart. By the profiles before them, skipping
a segment by its own bounds saves up to 7% of the three short queries, counting the sample of top groups in bulk up to 2% of the report, and one copy less into buffers 0.5%.

**Together they moved the ratio only to 0.47 to 0.49.** Each removed 1 to 2%. The threads of the network and of short work have about a fifth of the CPU time, a node
allocates 295 MB for each report at sites of at most 6% each, and the nodes still compile during the timed reports.

A merge join was not built. Indexing and probing dense keys has about 2% of the report, and the sorted filter removes the hashing from the rest of such a join.

## The report's target

**0.35 of DuckDB's time is given up.** After faster kernels, and then a [wider warm-up with vectorized loops](compilation.md#covering-every-operator-and-column), the ratio is about 0.5 warm and 0.9 the first time.
At 50 million tickets the best warm runs of the ten queries take 1.0 s of CPU time. That is 3.4 times half the [roofline](../docs/benchmarks.md#roofline-of-the-report), and would be 0.25 of DuckDB's time on four busy cores.

The profile is flat: hash tables have 14%, vector kernels 12%, gathers 8%, and copies from the scan cache and from buffers 10%. The larger loss is that the queries keep only about half of the cores busy.
Its cause was not isolated, because other work shared those cores. The waits between the short stages of a query are the next thing to measure.

## Functions

Most functions decoded a `String` or a `BigDecimal` for each row, and boxed their result. The same method, with texts of about 40 bytes:

| Change | Expression | Before | After |
| --- | --- | --- | --- |
| 127 bits and a scale for each value | `n / m` | 167, 207, 192 | 27, 28, 30 |
| The same, scattered as whole vectors | `CASE ... THEN n ELSE 0 END` | 115, 122, 132 | 4.8, 3.8, 4.6 |
| | `least(n, 1000)` | 161, 188, 194 | 4.3, 3.5, 4.2 |
| Division by a reciprocal | `round(n * m, 2)` | 70, 182, 215 | 2.8, 2.8, 2.8 |
| A loop for each cast | `n::float8` | 56, 41, 56 | 1.4, 1.4, 2.1 |
| | `ts::date` | 18, 20, 20 | 1.1, 0.9, 0.9 |
| Calendar fields cached by day | `extract(dow FROM ts)` | 63, 59, 68 | 7.0, 5.4, 7.0 |
| | `date_trunc('week', ts)` | 129, 112, 127 | 3.9, 4.9, 6.5 |
| Distinct arguments found by the group table | `extract(year FROM d)` | 3.5, 2.2, 2.2 | 1.0, 0.9, 0.9 |
| One test for ASCII in a batch | `length(s)` | 60, 49, 29 | 1.7, 1.8, 1.7 |
| Bytes in place of strings | `lower(s)` | 680, 349, 397 | 53, 53, 50 |
| | `split_part(s, ' ', 2)` | 346, 251, 335 | 95, 54, 87 |
| | `replace(s, ' ', '')` | 475, 431, 460 | 230, 215, 373 |
| | `s ILIKE '%refund%'` | 602, 412, 425 | 105, 82, 120 |
| A literal pattern is a byte search | `s ~ 'refund'` | 426, 375, 373 | 19, 30, 23 |
| A flat table of transitions | A pattern with alternatives | 518, 329, 328 | 126, 121, 130 |
| Merging runs in batches | 16 runs of three columns | 132, 191, 173 | 55, 48, 58 |
| Radix sort | 131,072 keys of 27 bits | 43, 30, 42 | 32, 28, 31 |
| | Of 64 bits | 28, 48, 31 | 40, 24, 25 |

The radix sort's gain is within the noise here, where the JDK sorts with AVX-512. Removing the boxing but keeping one call for each row gained less than expected: the
interface dispatch alone had 10 to 13% of those queries. The cheapest functions therefore have their own loops.

## Plans

Milliseconds at TPC-H scale factor 2, on four nodes that share 4 cores; one run each. The later build also had faster functions and window loops.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Percentiles rank distinct values | 12 million delays with 30 values | 2,337 | 95 |
| | The median of 12 million prices | 1,545 | 326 |
| | Quartiles of 3 million nearly distinct prices | 541 | **660** |
| | A median for each of 200,000 customers | 256 | **500** |
| One scan for each `DISTINCT` argument | Three counts | 431 | 158 |
| | Two counts and a sum, in five groups | 582 | 179 |
| A semi-join walks all chains together | `EXISTS` with a range condition | 918 | 373 |

Counting first costs where values do not repeat, and gains far more where they do, as a lottery's stakes and prizes do. Selecting within one array for each group, as DuckDB's
times suggest, would be faster in both cases, but a group would have to fit one node's memory.

## Unseen queries

After the changes above, the 52 queries that guided them took 0.69 to 0.77 of DuckDB's time at scale factor 10 on 8 cores. **48 new ones took 1.67,** at scale factor 3 on 4 cores, where
the 52 took 0.92. Those nodes had no warm-up, which explains a part. After the changes below the 48 take 0.70, and 30 more, written afterwards, took 0.73 at their first run.
These ratios reuse DuckDB's times from other minutes, which moved them by up to a quarter. [The benchmark](../docs/benchmarks.md#analyst-queries) times both systems together.

These are milliseconds, the best of three, on a machine whose speed varied by tens of percent. Each line's queries spent most of their time in the code that it changed, but both builds differ by several changes.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A quotient is estimated in doubles, and made exact by its remainder | `untaxed_revenue` | 369 | 188 |
| Rounding of 127 bits in the same way | `converted_prices` | 501 | 70 |
| `mod`, `div` and rounding to tens stay in longs | `cent_endings` | 550 | 46 |
| Hours and minutes of a whole batch | `quarter_hour_profile` | 158 | 84 |
| NULL is one more digit of a direct key | `shipping_cube` | 902 | 272 |
| Regular expressions find the bounds of a match by table | `regex_shop_numbers` | 4,540 | 2,700 |

String functions that write bytes, substrings as views, and casts through the text codecs took `padded_keys` from 11 times DuckDB's time to 1.6, `part_name_words` from 6.2 to 1.8, and `clerk_numbers` from 3.5 to 1.1.
A cache of values in each cast was removed again, because an expression with 4,000 casts then ran out of memory.
Resolving a group of a regular expression still scans the text several times. Short queries such as `month_crossings` mostly wait for the compiler in their first runs.

## Percentiles

Counting distinct values first moves and sorts every row twice if values do not repeat. Now the nodes sample the rows, add up a histogram of each large group, and replace every value
outside the buckets of the percentiles with the lower bound of its run of buckets. Ranks do not change, so the rest of the plan is the same and the result exact.

| Query | Groups | Before, ms | After | DuckDB |
| --- | --- | --- | --- | --- |
| `orders_above_p95` | 1 | 606 | 76 | 133 |
| `median_payment_by_month` | 80 | 933 | 157 | 395 |
| `median_order_by_clerk`, by a second sample of 65,536 rows | 3,000 | 781 | **342** | 66 |
| `revenue_p99_by_supplier`, too many groups; by prefix sums and cheaper copies | 30,000 | 3,503 | 2,140 | 1,576 |

The third query misses the limit of 3 times. Its profile has about 40% in hashing, comparing and copying its string key, which is looked up three times where DuckDB looks it up once.
Pooling the strings of blocks with up to 4,096 distinct values was tried as a remedy and not kept: the query took 320 to 390 ms, because the
table of sampled keys is not pooled, and exchanges looked up most rows in the pool again.
