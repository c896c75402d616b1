# The cost of the correctness fixes

`bench capacity --nodes 2 --memory 3g --tickets 200000 --receipt-bytes 0 --rates 4000,60000 --seconds 8` on one eight-core virtual machine.
The ten commits ran in three rounds. The machine's speed changed between rounds, so compare figures of the same round.

| Fix | Commits | Purchases/s before | After | p99 at 4,000/s before, ms | After |
| --- | --- | --- | --- | --- | --- |
| [One session path](true-answers.md#one-session-path) | cab86ac, 6958d38 | 13,227; 19,008; 25,086 | 14,213; 17,518; 20,495 | 32.2, 7.9, 3.5 | 26.5, 9.4, 6.7 |
| [Opacity](opacity.md) | 708c8f1, 57bfe19 | 16,913; 19,827; 25,140 | 17,238; 22,008; 19,153 | 16.5, 4.2, 3.8 | 12.7, 4.4, 5.1 |
| [A snapshot's second round](snapshots.md#real-time-order-of-unrelated-commits) | 57bfe19, 02fd482 | 17,238; 22,008; 19,153 | 17,142; 20,296; 18,528 | 12.7, 4.4, 5.1 | 8.5, 11.7, 7.2 |
| [Log damage](log-damage.md) | a6f85ce, 7931672 | 15,628; 19,907; 20,567 | 18,393; 19,220; 19,290 | 11.7, 6.2, 7.8 | 8.4, 5.9, 4.8 |
| [The fence](true-answers.md#a-delayed-attempt) | 7931672, b220d59 | 18,393; 19,220; 19,290 | 19,081; 17,374; 18,577 | 8.4, 5.9, 4.8 | 10.0, 4.8, 5.1 |
| [The decision register](decision-register.md) | 818e0e4, 09f1d66 | 20,712; 18,847; 19,540 | 22,949; 19,427; 19,304 | 5.1, 5.1, 6.9 | 3.8, 5.5, 4.0 |

The median change of the rate within a round is -8%, +2%, -3%, -3%, -4% and +3%, in the table's order. Only the second round of a snapshot is slower in all three
rounds. No change exceeds the spread of one commit's runs.

The benchmark's sessions set no fence token, so the fence's row shows only its cost to sessions that do not use it.
