# A backlog takes the last byte of every disk

**Found by** the tester of disks and the bucket, a model.

**It showed** as disks that went on filling after the stores had refused a backlog, until the cluster stopped.

**Cause.** Points were admitted by the free space alone. Postings in the log must be written again as files before the log is freed.

**Fix.** A disk counts as full once its free space, less the entries that no checkpoint covers, is down to the reserve.

**A bug in the fix.** The tester of the record of clients' requests found groups that refused points as full, while control saw free bytes and moved nothing. A node that takes its disk for full now reports less than the reserve.

**It still showed** on the fullest of three unequal disks, for the same tester. The groups went on without it, and fed it until half of its reserve was gone, whatever was owed. Then each group's copy of a checkpoint counted as small until it had taken half of what was left. Now the second limit counts what is owed too, and a copy that the group can do without is small only if the whole replica is. A merge of annexes also stops if other merges have taken the room that it counted on; that has no test.

**Still open.** A model that ran the directed tests on new seeds found that the smallest of three disks still fills, on 4 of 45 seeds. That backlog fills the 2 MiB reserve in 0.6 s. Two ways were traced.
Small backlogs of several groups each count as tiny, and together take what is owed. And a full store logs its own proposals for up to 0.3 s, until its leads have moved.
An attempt let only backlogs of under 2 KiB take what is owed, while the disk has room for that. One seed of the 45 still failed, by the second way.
It was left out, since it might refuse a full member the entry that frees its space, and that was not tested. `TestNoBacklogFillsTheSmallestDisk` is expected to fail.

**Test.** `TestABacklogLeavesRoomForItsCheckpoints`, `TestControlHearsOfEveryDiskThatRefusesPoints`.

**Cost.** A store refuses points sooner, by the size of those entries.

## A later attempt

On `4c6f07b7`, 5 of 60 seeds fill an 8 MiB disk beside two of 32. The store already leads nothing. Each of its groups then sends a backlog of 100 to 160 KiB, which passes for tiny, and the next checkpoint takes the last byte.

| Rule for a backlog on a full disk | Seeds that fail, of 60 |
|---|---|
| It leaves 8 times its size free, as now | 5 |
| It leaves 512 times its size | 0, but a store that its group needs then refuses a backlog that fits |
| It leaves 8 times, and what checkpoints are owed unless it leaves 512 times (`a6c105b8`) | 1 |

The last was undone, since it adds a number and leaves the bug. Size is a guess at whether the group needs this member. Its leader knows, and should say.

**The rest.** A store that was fuller than its peers still lost its last byte on a tenth of the seeds. Its room was judged ten times a second, and a backlog took a fifth of the reserve in between. Entries now count as they are logged, and none of 120 seeds of `TestNoBacklogFillsTheSmallestDisk` fails.
