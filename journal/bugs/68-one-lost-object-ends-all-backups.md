# One lost cold object ended all backups, and all later restores

**Found by** the second tester of the operator's tools, a model. Every backup failed at a segment that the bucket had lost. A cluster that had been restored without one could not be restored from its own bucket.

**Cause.** The backup stopped at the first segment that it could not read. The restore refused any segment that was still borrowed.

**Fix.** A backup reads such a segment back from the cluster's bucket. If it is damaged there, the bucket has the cluster's mark and the segment is still live, the part carries it as damaged, and the command names its time. Reads of it fail in a restored cluster, as they did in the source. Pruning keeps the backups from before each loss, which may have the last copy. A restore borrows a borrowed segment from where it is, and names that bucket.

**Test.** `TestALostColdObjectEndsNoBackupAndTheLastOneWithItsPointsStays`, `TestABackupTakesNoOtherBucketForOneThatHasLostAll`, `TestAClusterIsRestoredFromTheBucketOfOneThatStillBorrowed`.

**Cost.** The backups that were there at a loss stay for as long as it stands, which for a cold segment may be until its time expires.

**Also tried.** The plan at first believed a segment's mark of damage. The simulator showed marks that were stale, so it now reads those segments back.

A wide run of the simulator then failed on four seeds, in which a backup ran while the cold store was an old copy. It named the segments that it lacked, and the trial still owed them.
The trial now backs up again in that case alone, as an operator would, and that backup must lack nothing. The same reading showed that two garbled reads could pass for a lost segment. The copy and
a second read must now have the same bytes (`TestABackupCallsASegmentLostOnlyIfItsBytesAreWrongInTheBucket`).
