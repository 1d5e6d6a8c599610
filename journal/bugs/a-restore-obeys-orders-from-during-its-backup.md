# A restore obeyed orders that were given during its backup

**Found by** a tester of the operator's tools, a model.

**How it showed.** A meter was deleted, or a retention shortened, after the meter's part of a backup was whole. The restored cluster erased or summarized those points at once, though `restore` said that it held them all.

**Cause.** The record of edits and the settings came from the newest part.

**Fix.** A restore takes the longest retentions under which any part began. It leaves out a delete that hides nothing in any part. Both hold for existing backups, as far as their parts differ.

**Tests.** `TestWhatIsGivenUpAfterABackupsSnapshotsIsStillRestored` and `TestARestoreNamesADeleteThatPartOfItsBackupHasTakenIn`.

**Cost.** None.

**What is left.** A group takes its snapshot after it has copied most of its files. What a delete or a retention has taken from it by then is not in the backup. `restore` names such a delete.
Undoing the erasure would serve whatever the purge had not reached, as a complete answer. A snapshot at the start would have to hold up every sweep for the length of the backup.
