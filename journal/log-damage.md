# Log damage

## Problem

One flipped bit in one copy's log, with the other disk replaced, left 10 of 100 acknowledged rows, without a warning. A log ended at its first invalid record, and
a recovery trusted any member on its original disk. Five empty directories in a row formed a new, empty fragment. Bytes whose sync had failed counted as durable after a restart.

## How a log knows where it ended

| Option | Outcome |
| --- | --- |
| Refuse whenever the tail is invalid and the other copy is gone | Rejected on paper. A power loss and one lost disk would need an operator, and a truncated file would still pass. |
| A second synced write for each group | Rejected on paper: one more sync, 310 µs here, in every commit. |
| Each record names the synced position | Kept. It needs no write, but cannot show damage to the last group, or a truncated or deleted file. |
| A separate file, written after each sync and synced each second | Kept for those cases. After a power loss it can be a second old, and the records cover most of that. |

Chained checksums made everything after a damaged record unreadable, so two logs with one bad record each could not repair each other. Records now carry the segment's
salt and their own number. The salt also keeps a user's bytes from passing for a record.

The recovery used to follow whichever log continued its own furthest. Among many short ranges that can follow a divergent tail and truncate good entries, so it now plans
backwards from the target and changes nothing until the path is complete.

## Empty groups

Asking the neighbouring fragments fails once more directories are empty. Recording each formed fragment on each node takes up to N syncs a node. One bit is enough: no table exists
before all fragments are formed. A new fragment therefore needs every node to deny having seen that.

## A restart without one node

The surviving copy cannot tell a current disk from an earlier image, and the register holds no commit position, so serving is not provably safe. Sealing the last position in the register at
a clean stop would help only then, and not after a power loss; it was not built. The refusal names the node, and the operator chooses between an empty substitute and `accept-loss`.

## What checking found

| Found by | Defect | Fix |
| --- | --- | --- |
| Spin, with a second damaged acceptor | Four disks sufficed although one was damaged and another vote predated a disk loss. | Both count as one disk. |
| The simulator, seed 201474 | A checkpoint without its log was given the current epoch when a loss was accepted, and then passed for complete. | It gets epoch 0. |
| A changed random sequence | The test that all disks may stall together passed by luck: 54 of 200 seeds failed over. | A node remembers its own stall twice as long; 0 of 400. |
| Reading the simulator | Its failed sync kept the pages dirty, unlike Linux, and so hid the third defect above. | It now drops them. |

Removing only the proposer's fence survived 2,000 seeds; `WITHOUT_BACKUP_FENCE` shows it in Spin after 18.5 million states. The models now have 38.9 million (failover), 18.1 million (register)
and 16,000 (formation) states.

## Cost

Only the `end` file and the 20 bytes a record are on a purchase's path. A Python probe on ext4 on a shared virtual disk ran three processes at once, each alternating
every 100 writes of 6,000 bytes with `fdatasync`, 22,000 writes each way:

| Microseconds | Median | p99 |
| --- | --- | --- |
| Write and sync, without `end` | 314, 314, 316 | 733, 756, 741 |
| Write and sync, with it | 311, 311, 309 | 730, 729, 726 |
| The write of `end` itself | 3.7, 3.7, 3.8 | 24, 25, 26 |

`bench capacity --nodes 3 --memory 1g --tickets 100000 --rates 2000,12000 --seconds 12`, with 2,000-byte receipts and no throttle. Nodes and load generator shared four AMD EPYC cores,
and the disk with builds and other clusters. Three alternating runs:

| | Before 7931672 | At 7931672 |
| --- | --- | --- |
| p99 at 2,000 purchases/s, ms | 28, 38, 58 | 47, 42, 934 |
| Server CPU for each of those, µs | 1,155, 1,141, 1,277 | 1,108, 1,202, 1,148 |
| Purchases/s with 12,000 offered | 9,603, 7,862, 10,719 | 7,081, 6,946, 8,450 |

The new code was worse in every pair, by far more than the probe's 1% of a sync explains, but runs of the same code differ by as much. These runs do not settle the cost.
