# A backup lacks what a delete took after it began

**Found by** the fixer of backups, a model, as what [an earlier fix](a-restore-obeys-orders-from-during-its-backup.md) leaves. It is open.

**How it shows.** A meter is deleted while its group still copies files for a backup. The restored cluster lacks the meter's readings, and `restore` names the delete. A shorter retention does the same.

**Cause.** A group copies its files first, and takes its snapshot afterwards.

**Attempt.** The group took its one snapshot first, and copied from that. The script then held, but `TestWhatIsGivenUpAfterABackupsSnapshotsIsStillRestored` failed: the restored meter had 2 of its 3 points. It was undone.
By reading, it would not have been a whole fix either. A snapshot holds hot files, and no cold objects, so a merge during a long backup fails the attempt. That, or a new leader, takes a new snapshot, which has the delete.

**What a fix needs.** A hold in the group's log that stops purges, expiry and sweeps until the backup ends or is given up. An erasure would then wait for the backup, and a stalled backup would fill the disks.

**Test.** `test/known/backup-lacks-what-a-delete-took-after-it-began.py`, which is expected to fail.

**Closed since.** Control now [keeps such orders off a backup](../ask-first.md), and the script is in `test/fixed`, where it must hold.
