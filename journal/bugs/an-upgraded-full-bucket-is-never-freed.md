# A bucket that filled before the upgrade was never freed

**Found by** the tester of the fixes to backups, a model.

**How it showed.** Eight backups of the second release filled a bucket. After the upgrade, each `backup --keep 1s` failed and deleted nothing.

**Cause.** [Making room](a-full-backup-bucket-never-prunes.md) went only by records. Those backups have none, and the first record needs room. So does the mark of the site, which that release did not leave, and without which no backup began.

**Fix.** A leader that makes room, and whose folder begins with a part of cluster format 1, finds the whole backups of that format as `restore` does. They count as if they had records, with the losses that their manifests name.
At site 0, to which such backups belong anyway, a backup begins though the mark has no room. It is then put before the record.

**Tests.** `TestAFullBucketIsFreedOfBackupsFromBeforeAnUpgrade` and `TestAFullBucketFromBeforeTheMarksOfSitesGetsOneWithItsFirstRecord`. Both fail without the fix. The tester's script passes.

**Cost.** While such backups are there, each leader that makes room reads every group's manifests. That grows with the square of the number of groups, and was tried only with a few.

**What is left.** Nothing is pruned until the cluster is at format 2.
