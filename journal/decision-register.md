# The decision register

## Problem

A decision lived only in the decider's log. With both of its nodes down, every other participant kept its locks until they returned.
After an update of a replicated row, a load or an `INSERT ... SELECT`, that stopped sales on all fragments, against promise 4.

## Options

These were reasoned, not measured against each other.

| Option | Result |
| --- | --- |
| Paxos Commit on the five nodes of the configuration register | Rejected. Its acceptors may return with old or empty disks, and recover by a round on their one value. With a value for each transaction they would first have to learn which ones they had forgotten. |
| One write-once vote on each of three fragments | Rejected. With one commit, one abort and the third fragment unavailable, nobody can decide. |
| The decider logs a commit, which counts once either of two write-once witnesses has it | Rejected. It survives the decider's outage, but blocks if a false alarm has put an abort on one witness and the other then fails. |
| The gateway picks the timestamp and proposes | Rejected. A barrier could then not push the commit past its snapshot with one request. It would wait for the slowest validation, or abort the transaction. |
| The decider's prepare fixes the timestamp, and Paxos on three fragments' logs chooses the outcome | Chosen. A fragment's log already survives lost disks, so this is plain single-decree Paxos, and pushes work as before. |

Each participant knows its own locks, so it states in its vote whether it needs the register. One without wide locks cannot tell
whether the register is used, and so never asks it. The same rule covers prepare records of format version 1.

Forgetting is the delicate part. An acceptor that forgets an abort lets a delayed first ballot choose a commit. A horizon for each decider
would prevent that, but one undelivered decision would hold it back throughout an outage. So a later proposal drops only
uncontested votes. The few that a recovery has touched were at first kept for good. Each acceptor now deletes them after it has made the decider
log an outcome, and has then found the transaction prepared on no fragment. Asking only the decider is not enough: one acceptor could forget an
abort while another still holds the first ballot's commit, and a participant that is still prepared would then recover that commit. After the
deletion a deposed decider can win the first ballot again, so a decider confirms its epoch before it reports a commit. That is one round trip
without a sync. The Spin model does not include the deletion; the simulator does.

A purchase on several fragments pays one pass over its locks and a byte in each of two messages and one record. A transaction with wide
locks holds them for one more replicated write.

## What failed

- The first Spin model had 18.5 million states, and took 5 minutes with its variants. Leaving the participant's failover to the case without a
  register, and storing all quorums alike, gave 2.6 million and 83 s. It has three ballots, and no timestamps.
- During an outage, purchases whose decider was the lost fragment still prepared elsewhere, and were then aborted. Concurrent snapshots on
  healthy fragments failed with 40001 because of them, in 2 of 64 seeds. The gateway now refuses such a commit before it prepares.
- The decider pushed its own proposal through the router, and could so end it under a running ballot. That stopped a node in about one
  of 200 seeds. It now pushes locally.
- The new scenario first took a row's absence from a snapshot for an abort. A transaction whose gateway was cut off rightly committed later.
  Each snapshot read is now followed by a locking read, which forces the outcome.

Without the register, `AdjacentFailureSimulation` fails at seed 2. With it, seeds 0 to 639 passed.
