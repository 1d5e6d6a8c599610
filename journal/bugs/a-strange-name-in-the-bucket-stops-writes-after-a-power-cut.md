# A strange name in the bucket stopped writes after a power cut

**Found by** the tester who followed the others' leads, a model.

**How it showed.** The bucket had a folder's marker, or format 4's note of a move. After a power cut that control did not survive, every live write got a 503, and health had been `ok`.
A marker in a witness's folder ended the cold store as a witness for good.

**Cause.** Three listings failed on any name that they could not parse: the witness's states, the notes of fences, and the notes of moves, whose prefix format 4 had used for other names. The store dropped that error unseen.

**Fix.** They pass over such names, as the other listings do. A store logs it when it cannot read its notes.

**Test.** `TestStraysInTheBucketLeaveItAWitness` and `TestStraysInTheBucketHoldUpNoStoreThatStartsWithoutControl`. Both fail without the fix.

**Cost.** None.
