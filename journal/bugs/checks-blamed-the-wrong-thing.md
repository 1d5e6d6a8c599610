# `check-cold` called a moved cluster's bucket damaged, and `backup` named the wrong table

**Found by** the tester of the operator's tools, a model. After a move to new addresses, `check-cold --cold-url` said that every folder had data and no manifest of it. And a backup that lacked the exchanges advised replacing the labels.

**Cause.** A folder was marked as orphaned while its manifests were being looked through, and stayed so when one was chosen. A restore asked for the manifest first, and the check did not. The two tables' files end at the same time, by which the command told them from segments.

**Fix.** A folder with a chosen manifest is not orphaned. A backup's list of what it lacks says which table that is.

**Test.** `TestTheBucketOfAClusterThatHasMovedPassesItsCheck`, `TestABackupThatLacksATableNamesItAndNoLostPoints`.

**Cost.** One optional key in a backup's record.
