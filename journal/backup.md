# Backup and restore

## Problem

Two adjacent lost disks lose a fragment. A backup must hold one snapshot of 40 TB on 256 nodes, while sales continue.
One process that moves 1 GB/s would need 11 hours. Each node's 156 GB at 200 MB/s take 13 minutes, which is the roofline
if the backup storage keeps up.

## Options

Only the third was built; the others were rejected on paper.

| Option | For | Against |
| --- | --- | --- |
| Copy checkpoint files | Fastest and smallest | Checkpoints are at different times, so it also needs logs and in-doubt transactions. It restores only to the same size and storage format. |
| `COPY TO STDOUT` through client processes | Needs no shared directory | To scale, the operator must start and coordinate a process for every few nodes. |
| Each node writes binary `COPY` files of its fragment at an exported snapshot | One command. The format is stable, and loads into any size of cluster. | Needs a shared directory. Narrow rows take about four times their stored size. |

The export reads the local replica directly instead of running a dataflow. A query restricted to one fragment would still
start a task on every node, for each of up to 4,096 files of a table.

## Decisions

- **The schema is read at the snapshot.** The catalog cache has the latest state, so DDL during a long backup would have failed it.
- **Each attempt has its own file name.** A paused node may wake and go on writing after its neighbour has taken over.
- **Rows are read in parts of 256 KiB.** A cursor's batch has up to 4,096 rows, which could be gigabytes of wide values.
- **The manifest's checksum is the commit record**, written last by a rename.
- **A restore cannot be one transaction**, since a transaction has one gateway. Loading under temporary names and renaming
  was the first plan, but there was no rename, and views bind to names. The progress table does two jobs instead: its existence
  makes the catalog refuse every other name, and its primary key makes each file load exactly once after an unknown outcome.
- **A file is checked before it is loaded**, which reads it twice. Otherwise a flipped bit could surface as a violated
  constraint, and not name the file.
- **Views are SQL text**, and `SELECT *` in an old view must not gain the columns added later. Creating tables first and
  views second would change such a view. `DefinitionPrinter` replays the growth of columns in the order that the views saw.

## Not done

Incremental backups, compression, object stores, and recovery to a point in time.

## Backups that verified and did not restore

Checksums show only that the files are what was written. Tables named like system tables, `bpchar` without a length, defaults that only
`SET DEFAULT` parses, a view over a table whose first columns were dropped, `CHECK (created >= now())`, and rows over the 32 MiB limit of `COPY`
each needed a fix. Since such a list is never complete, a backup now replays its schema through the analyzer, and fails if the columns differ.
