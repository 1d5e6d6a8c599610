# A drill backed up over its original

**Found by** the tester of the fixes to the cold tier, a model.

**How it showed.** A drill on copied disks, with its own `--control`, ran `backup` to the original's URL, as a copied cron job would. That became the newest backup, and pruned the original's.
`restore` said that it held all points. A complete read gave 2,500 of 7,800.

**Cause.** A backup's bucket was marked with the cluster's id alone, and a copy has the same id.

**Fix.** A second mark names the site. A backup from another site is refused before it copies anything, and the error gives both cures: another prefix, or removing that object. A rollback and a recovery keep the site.

**Not taken.** Accepting a cluster whose lineage goes on from the last backup. That lets a moved cluster in unasked, but also a drill that was copied since that backup, after which the original would be the one refused.
A flag would stay in the cron job, and be copied with it.

**Test.** `TestACopyOfAllDisksTakesOverItsOriginalsBackupsOnlyOnAnOperatorsWord`, which fails if the other site's mark is ignored.

**Cost.** After all nodes have moved at once, backups fail until an operator acts.

**What is left.** A drill at the original's own addresses is a rollback for all that anyone can tell, and is accepted. A bucket of an earlier release has no such mark, and counts as that of site 0 (see `restore-takes-a-drills-history.md`).
