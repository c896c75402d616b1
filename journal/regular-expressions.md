# Regular expressions

## Problem

Patterns were translated for `java.util.regex`, which backtracks. A step limit protected the node, and so refused
`repeat('x', 1000) ~ '.*refund.*'` with 54000. The engine also takes the first alternative that matches, whereas
PostgreSQL takes the longest match, or the shortest if the first quantifier is lazy, and then divides it among the groups.

## Options

| Option | Outcome |
| --- | --- |
| Raise the step limit | Not built. The time stays quadratic or exponential, and the groups stay wrong. |
| RE2/J | Not built. It is linear, but lacks back references and lookaround, and assigns groups by Perl's rules. A second engine would have remained. |
| Lazy deterministic automata, and a separate division into groups | Chosen. |

A backward scan finds every position where a match begins, and a forward scan finds its ends. One scan decides a
lookaround for all positions. To divide a match, backward scans mark where each suffix of a sequence can begin, so only a
back reference causes backtracking.

Random patterns from `grammar.txt` found no different answer from PostgreSQL 18.6 in 5,863 calls. In 10 more, PostgreSQL
gave up as too complex or ran for over 3 s.

## Measurements

500,000 cached rows of about 55 characters, on two nodes with 590 MiB heaps that share three AMD EPYC cores. The versions
ran alternately, three times each after three warm-up runs, and gave equal results. Times are in ms.

| Expression | Backtracking | Automata |
| --- | --- | --- |
| `s ~ '.*refund.*'` | 3,129, 3,189, 3,345 | 108, 120, 126 |
| `s ~ 'refund'` | 66, 65, 93 | 213, 127, 146 |
| `s ~ '^order \d+5 '` | 53, 62, 86 | 99, 81, 92 |
| `regexp_match(s, '(\d+) for ([a-f]*)')` | 189, 227, 244 | 483, 512, 500 |
| `regexp_replace(s, '\d+', '#', 'g')` | 227, 239, 235 | 407, 376, 438 |

Patterns that do not backtrack are up to 2.3 times slower. The anchored one took 139 to 179 ms until its scan
stopped at the first mismatch. A search for a literal prefix, and a transition table in one array, have not been tried.
