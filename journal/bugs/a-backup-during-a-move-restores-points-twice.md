# A backup that was made during a move restored points twice

**Found by** the tester of the operator's tools, a model.

**How it showed.** Partitions moved while a backup copied its newest files over a slow link. After the restore and the resend, 656 of 11,500 points were read twice, in complete answers. A delete missed the extra rows.

**Cause.** A part took its timeline just after its snapshot, and scanned the open window later. That scan also shows newer points, some of them under partitions that the timeline lacked. By the restored timeline they belonged to another group, which stored them again.

**Fix.** The part takes its view after the scan. For the backups that exist, a restore leaves out the tail's rows of partitions that the part's own manifest does not know. They came after the backup began.

**Test.** `TestABackupDuringAMoveRestoresEachPointOnce`, with parts of both kinds. Its first version passed without the fix: a move with no target goes to a new group, of which the backup has no part.

**Cost.** One more call to control for each part.

**What is left.** A cluster that was already restored from such a backup keeps its extra rows. Restoring it again from that backup mends it.

**The simulator** now makes some backups slow, sends a restored cluster every point again, and audits its placement. On the faulty code 63 such trials still passed, seemingly because under their late windows of seconds a flush soon ends what a snapshot shows.
`TestASlowBackupIsOneCutUnderALongLateWindow` has one of 10 minutes, and fails there on 6 seeds of 8.
