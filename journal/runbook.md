# Installing and repairing a cluster

## Decisions

- **The tarball includes a Java runtime** (158 MB in all). JDK 25 is in no stable distribution's packages, and installing it on every
  machine was the longest step of the instructions.
- **A node's directory is self-contained,** with relative paths. One `install` command deploys it, and every command's `--dir` accepts it.
- **A moved node is announced by the configuration file,** which running nodes reload. Letting the new machine announce its own address
  needs no copying, but a restarted neighbour would fall back to its stale file, and the old machine could announce itself back. With
  the file as the only source, the check that a certificate names the configured host also fences the old machine.
- **A graceful stop drains first, and hands over second.** Ending a session between two transactions gives its client a definite
  outcome. Sessions are visited 50 at a time, so that thousands of closes do not stall the event loop.
- **Checks come before the warm-up.** A wrong data directory used to be refused only after the warm-up had run inside it.
- Host names resolve on virtual threads. Netty's default resolver blocks the event loop, which an unreachable DNS server would stall.

## Trial

Five nodes ran from the tarball, each in its own network namespace and as an unprivileged user, with TLS, 1 million tickets, and
300 purchases/s from 100 terminals. systemd was not running, so the unit was only checked with `systemd-analyze verify`, and signals
stood in for `systemctl`. The nodes and the terminals shared 8 cores of a busy machine, with data in memory, so a starting node's warm-up
competed with the serving nodes. One run:

| Procedure | Until in sync | Purchases | Failed | Over 200 ms | Maximum |
| --- | --- | --- | --- | --- | --- |
| Rolling restart of five nodes, the first during the report | 79 s | 23,817 | 0 | 1,864 | 1.8 s |
| Replace a disk | 13 s | 3,947 | 0 | 0 | 111 ms |
| Kill a node, and replace it at a new address | 15 s | 4,596 | 0 | 42 | 416 ms |
| Two adjacent nodes down | 25 s | 7,453 | 0 | nearly all | 23 s |
| The same, and the first one's disk lost | 24 s | 7,297 | 0 | nearly all | 23 s |
| The same, 2 s apart, and the second one's disk lost | 22 s | 3,470 | 0 | nearly all | 21 s |

Every check of draw night passed. A graceful stop took 0.2 to 1.1 s. With two adjacent nodes down, nearly all purchases were late although
only one fragment in five was refused: each terminal soon has a purchase for that fragment, and retries it while its other customers wait.

An earlier run, at idle priority on a shared disk, ended with 48 purchases of unknown outcome. All five nodes lost their second disk for
tens of seconds while other programs saturated it. Its checks passed too.

The trial found a finished rebuild that `cluster status` still showed, and stack traces in the log of a stopping node, for connections
that arrived just then. The status no longer shows it, and a node now closes its listener before its threads.
