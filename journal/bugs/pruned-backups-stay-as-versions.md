# Pruned backups stayed in a versioned bucket

**Found by** this round's tester of the operator's tools, a model. Every block that `--keep` had deleted stayed as a hidden version.

**Cause.** Pruning only deleted, where a sweep also purges.

**Fix.** Pruning purges the versions of the manifests and objects that it has deleted.

**Test.** `TestPruningLeavesNoVersions`.

**Cost.** A listing of versions for each group that has deleted something.
