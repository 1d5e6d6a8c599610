# A backup to a full bucket outlasted its patience

**Found by** the tester of the fixes to backups, a model.

**How it showed.** Under live writes, `backup --patience 5s` to a full bucket was still trying after 150 s.

**Cause.** The bytes of the open window counted as done when they were encoded. Each attempt encoded more than the last, so the command saw progress. Until [a full bucket could be freed](a-full-backup-bucket-never-prunes.md), such a run had failed before its first attempt.

**Fix.** The window counts as other files do, by the objects that the bucket has taken. Its last object counts once the manifest is there, or a bucket that refuses only manifests would show the same.

**Test.** `TestAttemptsThatFailAreNoProgressThoughTheOpenWindowGrows`, which fails without the fix. The tester's script passes.

**Cost.** The window's progress shows in steps of 8 MiB.
