# A backup to a full bucket outlasted its patience

**Found by** the tester of the fixes to backups, a model.

**How it showed.** Under live writes, `backup --patience 5s` to a full bucket was still trying after 150 s.

**Cause.** The bytes of the open window counted as done when they were encoded. Each attempt encoded more than the last, so the command saw progress. Until [a full bucket could be freed](a-full-backup-bucket-never-prunes.md), such a run had failed before its first attempt.

**Fix.** The window counts as other files do, by the objects that the bucket has taken. Its last object counts once the manifest is there, or a bucket that refuses only manifests would show the same.

**Test.** `TestAttemptsThatFailAreNoProgressThoughTheOpenWindowGrows`, which fails without the fix. The tester's script passes.

**Cost.** The window's progress shows in steps of 8 MiB.

## With the cold store down

The tester of the operator's tools, a model, showed the same with the cluster's own bucket away. Each attempt first copied the blocks that were sealed since the last, and then failed where that had.

**Fix.** What the files have grown by since the first attempt is left out of the bytes that are done. So an attempt is progress only if it has less left to copy.

**Test.** `TestCopyingOnlyWhatCameSinceTheLastFailureIsNoProgress`, which fails without the fix. The tester's script passes.

**Cost.** After a failed attempt the command shows fewer bytes than are there, until that group's part is whole.
