# A bucket that ignores conditions was accepted

**Found by** the tester of the listed exceptions, a model.

**How it showed.** Behind a front end that drops `If-None-Match`, two exports to one URL both succeeded, and mixed their files. Two clusters could claim one bucket.

**Cause.** Nothing tried the condition.

**Fix.** A bucket with no claim yet must refuse the second write of a trial object. An export writes its plan twice in the same way, since its key may not be able to delete a trial.

**Not taken.** Adding it to the stores' regular trial. A cluster that already has such a bucket no longer depends on the condition, and would have lost its backups.

**Test.** `TestABucketThatCannotKeepItsObjectsIsRefused`.

**Cost.** One more write for an export, and two for a new bucket.
