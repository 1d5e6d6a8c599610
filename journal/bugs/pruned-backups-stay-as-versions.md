# Pruned backups stayed in a versioned bucket

**Found by** a tester of the operator's tools, a model. Every block that `--keep` had deleted stayed as a hidden version.

**Cause.** Pruning only deleted, where a sweep also purges.

**Fix.** Pruning purges the versions of the manifests and objects that it has deleted.

**Test.** `TestPruningLeavesNoVersions`.

**A purge that failed was never repeated,** as a later tester (a model) showed with an object lock longer than `--keep`. A run now also purges what earlier ones deleted. It cannot tell that from what someone deleted by mistake, so it does this only beside a backup that is `--keep` old, and never for an
object that a remaining manifest names. `TestVersionsThatALockKeptGoWithALaterBackup` and `TestTheNextBackupLeavesTheVersionsOfABucketThatWasEmptied` show both. A failure still goes only to the store's log.

**Cost.** Two listings of versions for each group and backup.
