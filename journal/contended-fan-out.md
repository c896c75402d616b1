# Concurrent writes to every fragment

## Problem

On 256 one-core machines, four clients each sent the same batch of `GRANT` statements, and aborted each other for a minute.
Wound-wait should let the oldest finish. The guess was that a client's retry, which has a new priority, defeats that.

## What happens

`ContendedWriteTest` simulates 64 nodes on which one message to each fragment, a *round*, takes 100 or 400 ms. On the 256 machines
a round took about 130 ms, by their cost of a packet. Four clients write the same rows in every fragment, and retry at once with a
new priority. With rounds of 25 ms all commit in 1.7 s. With 100 ms none commits in a minute:

1. The oldest transaction has the locks, and others wait for it on every fragment.
2. Every fragment therefore probes its gateway, whose answers queue behind the transaction's own requests.
3. After 50 ms without an answer, a fragment aborts it for a silent gateway. Only a commit had been given more time for each
   fragment, and an open transaction none.
4. Each abort and retry queues two more rounds. Nearly all further aborts are wounds (1,233 of 1,235), which we read as the late
   requests of attempts that are already aborted.

## Options

Each cell is one seed: the time until four clients have committed, and the aborts that they saw. A batch has eight statements and a
commit, so four of them need at least 36 rounds. A single statement commits by itself, and the gateway retries it for 5 s.

| Engine | Batches, 100 ms | Batches, 400 ms | Single statements, 100 ms | Single statements, 400 ms |
| --- | --- | --- | --- | --- |
| Before | none in 60 s; 1,235 | none; 535 | 3.2 s; 0 | one in 60 s; 28 |
| Only: a client's retry keeps its priority | none; 924 | 49 s; 80 | the same | the same |
| Only: lock one fragment first | none; 343 | none; 146 | 1.6 s; 0 | none; 33 |
| That, and 1 ms for each fragment in open transactions too | 4.5 s; 0 | none; 142 | 1.6 s; 0 | none; 33 |
| Only: that allowance, growing fourfold with each abort | 4.9 s; 8 | 22 s; 13 | 1.9 s; 0 | 11.3 s; 2 |
| The growing allowance and the lock order everywhere (fa35fc0) | 4.5 s; 0 | 30.9 s; 9 | 1.2 s; 0 | 13.4 s; 3 |
| **The same, with the order only in open transactions** | 4.5 s; 0 | 30.9 s; 9 | 1.9 s; 0 | 11.3 s; 2 |

**Both first guesses, the priority and the lock order, cure nothing alone.** A fixed timeout aborts every attempt on a cluster that is
slow enough, so the allowance must grow. It belongs to the gateway, so a client's retry through the same node inherits it. Doubling it,
with a memory of 15 s, needed 50 s for the batches at 400 ms.

The lock order saves no time, but it saves aborts that a client sees: with 16 clients, 0 against 15 in rounds of 25 ms, and 4 against 25
in rounds of 100 ms. With readers of the row it was slower, 26 s against 18. A single statement gains nothing from it, because its
gateway hides the aborts.

## Cost

If a gateway dies during a transaction on ten or more fragments, its locks outlive it by the allowance: 1 ms for each fragment, and up to
2 s in the minute after such transactions were aborted there. Each statement of an open transaction that writes every fragment takes
one more round trip.

A write to a replicated table that runs as a dataflow gets the allowance, but not the lock order.
