# What a tester found in the first fixes of backups

**Found by** the tester of those fixes, a model. Eight things, three of them new with the fixes.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A backup that ended while `restore` listed the bucket left whole groups empty, with exit 0. New | The folders were listed before the records | The records come first. Damage counts only if the same backup is chosen again | `TestBackupsThatEndDuringARestoreOrACheckAreNoDamage` |
| Pruning deleted the last backup before a loss once the gap's bounds changed | Losses were compared by their bounds | By id. All the backups from before a loss stay, since it may be declared a backup late | `TestTheBackupsBeforeALossStayWhileTheLossChanges` |
| During an upgrade, `backup` left a lost segment unnamed. New | No part reached the command below format 2 | A part that lacks something always does | `TestABackupDuringAnUpgradeNamesWhatItLacksAndPrunesNothing` |
| Overlapping backups to two buckets never deleted objects. New | A leader remembered one piece of work | It remembers eight, and only copying excludes copying | `TestBackupsThatOverlapStillPrune` |
| With a lost segment, `restoring` never ended, and backups failed once the source was off | The segment stayed borrowed | One that is marked as damaged counts as lost, under `cold_damaged` | `TestALostColdObjectEndsNoBackupAndTheLastOneWithItsPointsStays` |
| `restore` exited 1 for a segment that it had said it would do without | Control ended a restore on any `cold_damaged` | Until the cluster has formed, only a replica that cannot open reports it | The same |
| After one error, `backup` gave up on a transfer that was moving | A store repeated its last error through all of the next attempt | It tells each once, and progress counts each object. The command gives up only on a fresh failure | `TestABackupGivesUpOnlyWhenFailuresGoOn` |
| `check-cold --deep` skipped the folded schemes | It read only the groups' folders | It reads them | `TestARestoredClusterListsTheFoldedSchemesOrSaysThatItCannot` |

**Cost.** A backup's bucket is listed twice, or more if it has damage. The release's own `backup` command does not name what a backup lacks.

## A second look

Another tester (a model) and the simulator found these.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| After all disks were put back, a backup claimed everything, and the loss was never declared | It committed the edit that announces a manifest, which hid the forgotten history from the next leader | It commits an edit that changes only the revision, and waits while the group doubts. Other seeds of its test showed that it must also wait for a new leader's first look | `TestABackupDoesNotPassForAManifestOfTheClustersOwn`, `TestABackupAfterARollbackOfAllDisksNamesTheLoss` |
| Backups that new stores made during an upgrade were pruned despite a loss | Only those with no id were spared | All from before the first record are | `TestABackupWithNoRecordStaysThroughALaterLoss` |
| A restore declared a gap where nothing was missing | It compared the counts of a block that reached below the cold bound or past the mirror | Such a block is doubted only if salvage has added to its time | `TestARestoreFromTheColdStoreTakesOrDeclaresEachPointOfSealedTime` |
| Garbled reads of the records ended the stores that pruned, and one could delete a backup from before a loss | Pruning took the least of an empty list, and believed one failed read | It deletes what it cannot read only if no loss stands, and it has read every record that stays | `TestGarbledReadsPruneNothingThatIsOwed` |
| A backup could overwrite its sound copy of a segment with the cluster's damaged one | It copied again after any failed reading back | It overwrites only a copy that fails again on steady bytes, or with a segment that reads back | `TestABackupOverwritesNoSoundSegmentWithADamagedOne` |
