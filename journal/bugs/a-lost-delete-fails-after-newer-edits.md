# A lost delete fails if it turns up after newer edits

**Found by** the fixer of recovery, a model, as a limit of [an earlier fix](a-retired-nodes-orders-are-forgotten.md).

**How it showed.** `recover` of control lost a delete, and the operator gave up on the nodes that knew it. One returned after another edit had begun. The delete was listed as failed, and the readings stayed.

**Cause.** A group takes only the deletes above the last number that it has taken, and a segment records one such number for all its rows. So a delete cannot be put in under its old number.

**Fix.** It gets a successor with a new number, and its own record ends when that does. Deletes have the same effect in any order.

**A regression.** The first version also did so after an import, since erased time is closed to imports. The tester of the fix showed that this erased an acknowledged import in silence: the time had been open when it ran. An import now counts as a replace does, and so does either if it was running.

**Test.** `TestALostDeleteIsCarriedOutAfterNewerEdits`, which was expected to fail and now reads the values too, and the tests in `editlog/inherit_test.go`.

**Cost.** Such a delete counts twice against the limit of the record.

## What is left

After an import or a replace, of either history, the delete is still listed as failed. It must erase the old values and spare the new. In cold time no fix can do both: a summary does not show which edit stored it, so a bucket that the replace has set is the same as one that it has not.
Erasing both would destroy confirmed values, where repeating the delete costs one command. A replace of other meters could be told apart only if each edit recorded its meters, which was not tried. `TestALostDeleteIsCarriedOutAfterAReplace` is expected to fail.
