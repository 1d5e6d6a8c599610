# A replica's CSV had short rows

**Found by** the tester of reads, a model.

**How it showed.** After a field was added, the header had 24 cells and each row 19.

**Cause.** The header came from the settings, and the rows from the fields that the group had stored.

**Fix.** The scan asks for all the fields of the settings.

**Test.** `TestAReplicasTableHasACellForAFieldWithNoValueYet`, seen failing without the fix.

**Cost.** None.
