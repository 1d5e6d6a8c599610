# A restored replica served one field's values as another's

**Found by** the tester who followed the others' leads, a model.

**How it showed.** `kwh` was added during a backup. In the restore one store loaded late, after `current` had been added. It served the values of `kwh` as `current`, and its peers did not.

**Cause.** The tail had a column that the part's settings lacked, for the same reason as in [the move](a-backup-during-a-move-restores-points-twice.md). Each replica loaded as many columns as its own view had at that moment.

**Fix.** The settings are taken after the scan, and every replica loads the columns that the manifest names.

**Test.** `TestAFieldAddedDuringABackupIsNeverRestoredAsAnother`, with parts of both kinds.

**Cost.** None.
