# A moved bucket kept erased values

**Found by** a tester of the operator's tools, a model.

**How it showed.** A delete was purged while the bucket was being copied to a new address. The copy kept the old segment for good, and the delete said `done`.

**Cause.** The catalog had forgotten the segment's writer once the old bucket was swept, so the copy looked like a rival's. Nothing looked at the new bucket for deletes that were done.

**Fix.** A new cold URL puts them back to `purging`. An object of a forgotten writer is dead if its folder has no manifest of another history.

**Not taken.** Remembering each writer until its segments expire. That needs a new format, and frees nothing that is already there.

**Tests.** `TestADeleteIsProvedAgainInABucketThatWasCopiedBeforeItsPurge` and `TestASweptSegmentThatComesBackGoesAgainThoughItsWriterIsForgotten`.

**Cost.** One more listing of each folder after a move.

**What is left.** Objects that are put into the bucket after that proof go with the next whole sweep, while the delete says `done`. If the copy also brings a manifest of a forgotten writer, they are listed for the operator to remove.
