# Tagged messages and cluster versions

## Problem

`RecordCodec` wrote components in order and enums by ordinal, so even a new SQLSTATE needed a full stop.

| Option | Why not |
| --- | --- |
| Numbers in annotations, as in Protocol Buffers | Several hundred components would need one. |
| Tags from positions, append only | `SqlState` is sorted by code, and the order of a sealed type's subtypes is unspecified. |
| Exchange schemas in the handshake | Plans are encoded once and relayed, and the catalog has no handshake. |
| A length before each nested record | It would move receipts and log batches once for each level. |
| **A hash of the name, a wire type and an end marker** | Chosen. A rename is then a format change, which `FormatsTest` shows. |

Skipping an unknown component of a plan could give a wrong answer. `@Since` therefore refuses to write it before the upgrade is final. Zero values are omitted, so statements that do not use the new feature keep working.

The active version is a static value, because codecs are shared and know no node. It is in a local file and not in the catalog, since a node writes files before any fragment serves.

## Cost

A build of 5a7fda95 against the same with only the new codec, alternately:

| Measurement | Positional | Tagged |
| --- | --- | --- |
| Encoding and decoding the four messages of a 6 KB purchase, best of 15 rounds of thread CPU time, µs | 1.83, 1.97, 2.01 | 3.17, 2.98, 3.16 |
| Their bytes | 12,627 | 12,736 |
| Purchases/s without receipts, 64 pgbench clients and three nodes on three cores, two intervals of 6 s a run | 3,433 and 3,261; 5,018 and 5,356; 5,859 and 5,165 | 3,660 and 5,894; 5,260 and 5,466; 4,512 and 5,889 |

Those nodes used over 300 µs for a purchase, so the tags are under 0.4% of it, and far below the noise.

## A wrong test

The first test of `finalize` expected a rebuilt node's manifest in the new format. A rebuild copies that file, so it now reads log segments, which the node writes itself.
