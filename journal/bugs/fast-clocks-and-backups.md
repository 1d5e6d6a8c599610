# A jump of the clocks pruned young backups, or stopped pruning

**Found by** the tester of the fixes to restores, a model. Its scripts were lost. The first was shown again on real processes, and the second by its test.

**How it showed.** With all clocks a month ahead for 15 s, one `backup` deleted backups that were seconds old, under a `--keep` of 7 days. And after a backup in such a jump that left no record, its groups' later manifests were never pruned. That came with [the numbering by time](undeleted-backups-outrank-the-newest.md).

**Cause.** Ages and numbers went by the backup's `began`. That is the time that live points bear, which follows a jump after 8 s. A group also carried the number of its last manifest on, while the record has the lowest of all parts.

**Fix.** Numbers go by cluster time, and ages by the time by which data ages. Both follow a jump ahead only once it has lasted. A manifest's number is carried on only up to the backup's own `began`.

**Tests.** `TestAJumpOfTheClocksPrunesNoYoungBackup` and `TestAnUnrecordedBackupByFastClocksHoldsUpNoPruning`, which fail without the fix.

**A regression.** The first fix numbered by the time by which data ages, which falls with the clocks at once, and carried nothing on. The tester of that fix, a model, set control's clocks back 10 minutes after a backup that left no record. `restore` took that one for the newest, and gave 1,000 of 5,300 points. `TestAnUnrecordedBackupOutranksNoLaterOneWhenTimeGoesBack` fails with the first fix, also where disks are put back.

**Cost.** For an hour after a stop of all nodes, pruning lags by the length of the stop.

**What is left.** Clocks that are wrong for long enough to be believed are outside the promises. A backup of that time with no record keeps its manifests until the true time has caught up, and is taken for the newest if it has them all.
