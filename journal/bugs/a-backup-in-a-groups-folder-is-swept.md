# A backup in a group's folder was swept away

**Found by** the tester who looked for the siblings of other finds, a model.

**How it showed.** A backup to `COLD-URL/CLUSTER/1` was called whole. The cluster then deleted most of it, or took it for a rival.

**Cause.** Only the cold URL itself was refused. A sweep listed its folder to any depth, and judged names by their last part.

**Fix.** Names in deeper folders are never the cold tier's, which also protects such a backup that exists, or one given under another host name. A backup's URL within the cluster's folder is refused.

**Tests.** `TestASweepLeavesDeeperFoldersAlone` and `TestABucketThatCannotKeepItsObjectsIsRefused`.

**Cost.** None.
