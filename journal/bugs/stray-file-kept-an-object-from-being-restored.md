# A stray file beside an object kept it from being restored

**Found by** a tester who followed the others' leads, a model. With a `NAME.xxxx.partial` beside each object, as an interrupted copy leaves it, `restore` gave up half of a sound backup as damaged.

**Cause.** A listing took all before the first dot for an object's owner, added the stray's size to that, and then demanded the exact total. Strays also passed for manifests, timelines, backups' records, loans and other clusters' marks.

**Fix.** Only the endings that the cold tier gives count. A stray beside a file of points is still swept with its owner, and still holds up a delete, since it may be a copy of erased values. Any other is left alone.

**Test.** `TestOtherProgramsFilesBesideTheObjectsChangeNoRestore`, `TestOtherProgramsFilesAreNoRecordsLoansOrTimelines`.

**Cost.** One pattern match for each listed object. A cluster that an earlier release restored with such losses has to be restored again.
