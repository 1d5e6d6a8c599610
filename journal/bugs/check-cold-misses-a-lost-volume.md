# check-cold passed a bucket that had lost a volume of schemes

**Found by** reading (a model), and proved in a test.

**How it showed.** A restore said that its listings would be partial, though `check-cold --deep` had exited 0. No point depends on a volume.

**Cause.** The listing of volumes ended at the first that was missing.

**Fix.** Volumes are put in order, so a later one proves a loss, and any check now says so. The last ones may rightly be absent: control may lack them, or the leader may not have put them yet. Their loss is not seen, and the next backup or leader puts them again.

**Test.** `TestACheckFindsThatAVolumeOfSchemesIsGone`.

**A second lead was no bug.** A damaged manifest in a backup stops the pruning of its folder, since it may name any object. That ends when its backup expires, and nothing is lost (`TestADamagedManifestHoldsPruningUpOnlyUntilItsBackupExpires`).
