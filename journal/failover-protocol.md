# The failover protocol

## Problem

Two copies must fail over within 200 ms, every acknowledgement must still mean two disks, and a node may come back with a
disk that is old or empty without knowing it.

## Fencing by incarnation, not on disk

The design sketch had a replica durably refuse the old epoch. That does not survive an old disk: the backup fences, loses
the record, and acknowledges the deposed primary again. It also puts a sync on the failover path.

A configuration instead names one run of each member, by a random incarnation. A fence then lives in memory, because the
restart that loses it also ends the membership. The price is that every restart needs a new epoch, and so the register.
`WITHOUT_INCARNATION` in `models/failover.pml` shows the lost write that this prevents.

## A temporary backup is a replica without state

A separate witness role was considered first. Giving every node of the group an ordinary replica, whose state is optional,
needs less code: a temporary backup, an empty home node and a damaged copy are all "log, but no state", and one rebuild
serves all three. Once a temporary backup has state, it can also be promoted.

The configuration does not record which range each former member holds. Positions already identify a log's content, so a
recovery asks everyone and follows whichever log continues its own.

## What review and checking found

| Found by | Defect | Fix |
| --- | --- | --- |
| Reasoning, before the code | A promise that an acceptor gave before losing its disk can be counted after its recovery, while it also votes for another ballot. | The register records each acceptor's recovery ballot, and earlier votes do not count towards a majority. |
| Reading the code | A primary that had proposed the next epoch still confirmed reads with its old backup. | A fenced primary confirms nothing. |
| Reading the code | A rebuild from a damaged sole copy replaced an old but intact state. | A checkpoint is verified before it is installed. |
| Spin | A recovered acceptor accepted a ballot below the one that it had recovered with. The guess that "three others have promised, so a lower ballot cannot win" was wrong: their votes for it may already have been cast. | It promises its recovery ballot. |
| Transaction simulator | A rebuild finished during a recovery's probes and moved the log past the position being fetched. | The recovery checks the position again. |
| Simulator, 2 of the first 4,000 seeds | Damage left a backup only a tail that the crashed primary had never synced. The gap before it caused a permanent refusal. | A replica reports that it is damaged, and an unreachable damaged log counts as empty. |
| Transaction simulator, seed 111177 | The answer to a resolution went to a connection of the asker's previous run, and a prepared transaction kept its locks for 15 s. | It is asked again after 2 s. |
| The same with wide values, 3 of 24,000 seeds | Rebuilds kept failing on a file whose damage the source had not noticed, until its next scrub. | The receiver reports it, and the source checks its state. |
| The same, 1 seed | A primary with damaged state gave it up for an old but intact learner, but not for such a backup. | It does for both. |

The simulator had passed 1,500 seeds with the defect that Spin found. It needs two proposers, a disk loss and a message that is
delayed across a whole recovery.

## Model sizes

| Model | States | Note |
| --- | --- | --- |
| `register.pml` | 2.5 million | 38 million to reach the first counterexample, in 294 s, before interchangeable acceptors were sorted |
| `failover.pml` | 20.5 million | two earlier versions, with several client entries and unsynced follower logs, were stopped unfinished, the second at 33 million |

The failover model has three nodes, three epochs, two restarts and one lost disk. It cannot show the fenced-read defect
above, which needs four nodes. Committing without the epoch's marker also passed (23.6 million states), so the model
gives no evidence for that rule; it is kept because the order of logs that recovery uses depends on it, as in Raft.

## Seeds

Seeds 0 to 36,000 passed at commit `47f950d`, in 28 minutes on eight shared cores. The run was stopped there for lack of
time, short of the 100,000 intended. Earlier runs reported three failures to recover. In the two that were traced, the harness
had left a sync failure armed, which stopped a node after the repair. The third seed was not kept, and its range passes since that fix.

## Planted bugs

Ten of eleven planted bugs failed the random simulation within the first 46 seeds. Installing an unverified checkpoint
passed 640 seeds, because it needs damage on the only current copy while the other has outrun the retained log. That case
has its own scenario in `FailoverTest`.
