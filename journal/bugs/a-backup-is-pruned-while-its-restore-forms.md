# A backup was pruned while a cluster formed from it

**Found by** the tester of the operator's tools, a model.

**How it showed.** A scheduled backup ran while `restore --as-of` loaded the oldest one. Twice the restore failed, and that backup was gone. Once it exited 0, and reads failed for good.

**Cause.** [Loans](69-restore-from-a-running-cluster.md) began only once a restored replica had opened and led, and kept no manifest or tail.

**Fix.** For a backup that a later one has replaced, `restore` first puts a loan for each manifest, and pruning keeps such a manifest with all that it names. Pruning deletes the record before it reads the loans, and `restore` looks for the record after it has put them. So one of the two sees the other.

**Tests.** `TestARestoreOfAnEarlierBackupKeepsItOrIsRefused` and, on real processes, `TestNoBackupPrunesTheOneThatARestoreHasChosen`. Both fail without the fix. The tester's script passed twice.

**Cost.** That backup stays for 30 hours, and each pruning has one more listing.

**What is left.** A key that may only read puts no loan, and `restore` says so. This fix left out [the newest backup](the-newest-backup-is-pruned-while-its-restore-forms.md).
With such a key, pruning can still take what the new cluster has yet to copy, as `test/known/backup-is-pruned-under-a-read-only-restore.py` shows. The source cannot know of a reader that may not write.
