# The write-ahead log

## Problem

A purchase waits for two parallel syncs, so the cost of one sync is its floor. The same log must also drop a divergent
tail after a failover, restart at an arbitrary position for a temporary backup, and be read by a returning node.

## Pre-filled segments

Python probe on the development machine (ext4 on a virtual disk, other work running): 1,500 writes of 6,000 bytes, each
followed by `fdatasync`. Three alternating runs, in microseconds:

| File | Median | p99 | Maximum |
| --- | --- | --- | --- |
| Growing | 341, 299, 310 | 578, 422, 450 | 873, 522, 639 |
| Pre-filled with zeros | 120, 146, 132 | 279, 260, 321 | 384, 400, 587 |

A growing file makes each sync commit the file system's journal too. So segments are pre-filled in the background and
reused. They start at 256 KiB and grow to 16 MiB, because a node has five logs and three of them are normally idle.

## Truncation

Overwriting the tail in place was rejected on paper: stale records behind the new ones can become valid again, and it
needs an extra sync to rule that out. Instead each segment's header names the position that it follows, and a later
segment supersedes whatever earlier ones hold after that position. A truncation, a reset and a restart are then all the
same operation, which starts a segment.

The first design zeroed a segment's header before reuse. That turned out to be unnecessary: an old segment is either a
valid prefix or is cut off by a gap, so recycling costs no I/O.

## Damage

The first design treated a shortened log as an old disk, on the guess that telling damage from a torn write needs a second
sync for each commit. That lost data, and the guess was wrong: see [Log damage](log-damage.md).

## One log for each replica

One log for the whole node would share syncs between its primary and its backup. It was not built: truncation, retention
and deletion all differ by fragment, and the two syncs run in parallel.

## Writes of whole pages

On 64 one-core machines, single logs stalled for up to 90 ms while a cold scan used the disk's whole quota. Kernel stacks showed the log thread in
`ext4_block_write_begin`. Those guests evict unused pages within seconds, so a write that ended inside a page of a pre-filled file read that page first.

Each write is now padded with zeros to the end of its page. During that query the purchase p99 fell from 57 to 24 ms, and the maximum from 98 to 48 ms, in one night each.
