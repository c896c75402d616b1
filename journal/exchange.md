# Exchange: trees, credit and incast

## Problem

The first exchange had the gateway send every plan twice (prepare, then start), add up every size, and receive every result
page. Every repartition ended with N messages from each node, and a page was encoded even for the node itself. A driver's
pages had at least 8 KiB for each destination, so its buffers grew with N. Incast had never been measured.

## Roofline

A link of R bit/s carries 0.956 R of TCP payload at an MTU of 1,500 bytes. In all-to-all traffic every link is busy in both
directions, so acknowledgements, offers and grants take about another tenth at chunks of 12 KiB. At 24 Mbit/s that is
2.87 MB/s for one flow and about 2.6 MB/s for all-to-all.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| Starting without a prepare round | Buffer messages of unknown queries, with expiry; or send off the tree only once all nodes are known to run | The second. Any combined value proves it, so only a query whose first step is a repartition pays a round. The first needs timers, and can miss a connection that broke before the task existed. |
| Ending a repartition | An end message to each node; or row counts added along the tree | The counts: 17 messages in place of 1,000. A lost chunk then looks like a late one, so the wait for it has a 30 s limit. |
| Large broadcasts | Down the tree; a two-level grid; each node sends its share to all | The last, which is optimal when shares are even. The tree makes inner nodes send 16 copies. Uneven shares are scattered first. |
| Who takes the next step of a sum | The task's thread; or whichever thread brings the last input | The second, so no hop waits for a driver to yield. |
| The remedy's off switch | No flow control; or a window for each sender | The window, as in most engines. Without any, a setting could exhaust a node's memory. |

## Incast on separate machines

32 one-core virtual machines, MTU 1,500, TLS, BBR, links capped at 24 Mbit/s each way, 12 MB from each node. Packets pass
through a tunnel that uses the node's core, which was 87% busy at the median during all-to-all. One run each.

| Version | Credit | All to one, MB/s (retransmits) | All to all, MB/s (retransmits) |
| --- | --- | --- | --- |
| A window for each sender | | 0.93 (2,494) | Failed: two nodes lost contact |
| Receiver's budget only | 1 MiB | 2.68 (2,534) | 0.83 (48,188) |
| | 512 KiB | 2.62 (2,206) | 1.84 (20,110) |
| | 256 KiB | 2.58 (604) | 1.76 (6,603) |
| | 128 KiB | 2.72 (9) | 1.76 (2,291) |
| And at most 16 open offers | 1 MiB | 2.59 (2,032) | 1.63 (32,727) |
| | 512 KiB | | 1.81 (12,122) |
| | 203 KiB | | 1.64 (824), 1.78 (869) |
| The same, offers not limited | 207 KiB | | 1.77 (3,947) |

One flow gave 2.69 MB/s. A receiver's budget alone cures all-to-one. In all-to-all, many receivers grant to the same sender
and overflow its own link. The limit on offers cuts retransmits by a factor of four and doubles the rate when the budget is too
large, but it does not raise the best rate. With new connections and 1 MiB, a first run of that version did not finish in the
45 s that we waited.

## What failed

The target of 85% of one flow is missed in all-to-all. Tried on the same machines, all within noise of 65%:

| Attempt | Result |
| --- | --- |
| 4, 8 or 16 grants, with 4, 8, 16 or unlimited offers, at about 130 KiB; 4.7 MB a node | 3.2 to 3.9 s; one flow would take 1.75 s |
| Links of 8 Mbit/s, to take the processor out of it; 2.4 MB a node | 4.1 to 5.0 s against 2.6 s, even with 161 retransmits in all |
| 64 KiB of credit, so chunks of 4 KiB, at 24 Mbit/s | 0.79 MB/s: too many packets for the core |

The likely cause, by reasoning and not by measurement: a grant waits behind data in two queues, so only half of the credit is
data at any time, and eight chunks over two queues leave a link idle now and then. More chunks would need a port buffer of more
than the 45 to 130 packets that these links seem to have. A budget that follows the measured delay was not built, because on a
busy core the delay comes from the processor and would shrink the budget for nothing.

On 16 local nodes with links of 100 Mbit/s and eight cores, the just-started JVMs could not fill the links at all (2.4 MB/s each).

The processor time and the latency that the tree, the unencoded local pages and the missing prepare round save have not been
measured by themselves.
