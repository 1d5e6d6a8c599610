# check-cold passed a bucket that had lost a volume of schemes

**Found by** reading (a model), and proved in a test.

**How it showed.** A restore said that its listings would be partial, though `check-cold --deep` had exited 0. No point depends on a volume.

**Cause.** The listing of volumes ended at the first that was missing.

**Fix.** Volumes are put in order, so a later one proves a loss, and any check now says so. That missed the last ones, as a tester (a model) showed, so a backup's record now counts them.
In a cluster's own bucket they may rightly be absent: control may lack them, or the leader may not have put them yet. Their loss is not seen there, and the next leader or fold puts them again.

**Test.** `TestACheckFindsThatAVolumeOfSchemesIsGone`.

**A second lead was no bug.** A damaged manifest in a backup stops the pruning of its folder, since it may name any object. That ends when its backup expires, and nothing is lost (`TestADamagedManifestHoldsPruningUpOnlyUntilItsBackupExpires`).
