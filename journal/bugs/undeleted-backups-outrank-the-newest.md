# Backups that were put back outranked the newest

**Found by** the tester of the operator's tools, a model.

**How it showed.** A versioned bucket was emptied by mistake, the next backup ran, and the deletions were undone. `restore` took the last backup from before, and gave 2,100 of 2,800 points. No `--as-of` reached the newest.

**Cause.** Backups are in order of number, since clocks may go back. That was one more than the highest record's, and so began again at 0.

**Fix.** The number is at least the backup's time in seconds. [Which time](fast-clocks-and-backups.md) was mended later.
Pruning had told the backups from before the first record by their number 0, so a manifest now says that.

**Test.** `TestABackupIntoAnEmptiedBucketIsStillTheNewestOnceTheOthersAreBack`, which fails without the fix.

**What is left.** If all disks have also been put back, cluster time goes back with them, and nothing shows the order. That takes no wrong clock: `test/known/older-backup-outranks-one-by-old-disks.py` shows it.
Numbering by `began` would mend it, and bring back [the bug with fast clocks](fast-clocks-and-backups.md). Clocks that go back 10 minutes, by a rolling restart or in a stop of all nodes, no longer do it: on real processes, `restore` gave all 1,500 points both times.

**Tried.** Numbering by `began` only in a bucket with no record fails `TestAnUnrecordedBackupByFastClocksHoldsUpNoPruning`. The bucket looks the same whether the clocks were fast or cluster time was behind.

**No longer silent.** `restore` and `check-cold` name a whole backup that ranks lower and bears a later time, and `--as-of` with that time now reaches it. `TestABackupThatIsOutrankedByAnEarlierTimeIsNamedAndCanBeChosen` fails without that.
They also name one that was made by fast clocks, for as long as it is kept. The default is still the older backup, so the bug stays open.
