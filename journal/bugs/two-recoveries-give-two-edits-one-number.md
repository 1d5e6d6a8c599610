# Two recoveries from one view give two edits one number

**Found by** the fixer of recovery, a model, as a limit of [an earlier fix](a-rebuilt-group-takes-segments-without-their-deletes.md).

**How it showed.** Control was recovered, made an edit, was lost again, and was recovered from the same old view. Both gave out 1001. From reading the code, the first delete was then dropped in silence if its node returned, since its number was on record.

**Cause.** The numbers that a recovery skips depend only on its view, and a lost edit was told by its number alone.

**Partial fix.** A lost delete is told by what it asks, so one whose number is taken gets [a new one](a-lost-delete-fails-after-newer-edits.md).

**Test.** `TestALostDeleteIsCarriedOutOnceUnlessValuesMayHaveFollowedIt`.

**Cost.** None of its own.

## Why the rest stays open

An attempt had the second recovery take the first one's edits from [notes in the cold store](erased-readings-show-after-recover.md), and go on above them. It passed its test, and was undone since it carried out a drill's deletes.
With no note, the two recoveries have the same inputs but for clocks and chance, and a number has 25 bits. So no rule can be sure to give them different ones. A number is also a rank, and the later history needs the higher ones.
A random skip was considered and not built. It would pass `TestTwoRecoveriesFromOneViewGiveOutDifferentNumbers`, which is still expected to fail. But in half of all cases it would let an older correction win in silence, where equal numbers declare a loss.
