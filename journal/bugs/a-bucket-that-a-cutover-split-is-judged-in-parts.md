# A bucket that a cutover had split was judged in parts

**Found by** the tester of edits, a model.

**How it showed.** A cold bucket had one load of 999. A replace with one load of 5 exited 0, and left a sum of 1,004.

**Cause.** A move lay between the two timestamps. The new row went to a group that had nothing of the bucket, and the other was never asked.

**Fix.** The router tells every owner of such a bucket, and each [reviews its part](../../docs/formats/imports.md#shared-buckets) before any commits. If one objects, all refuse.
Adding up the owners' counts would have let the new row take the old one's place, which [drops a reading that it does not name](a-replace-drops-a-cold-reading-that-it-does-not-name.md).
A bucket that has both readings already is mended by a delete and a replace.

**Tests.** `TestABucketThatACutoverHasSplitIsJudgedWhole` and `TestAPieceIsSentAgainIfAGroupForgetsThatItSharesABucket`.

**Cost.** New calls, from cluster format 4 on. A piece with such a bucket reads it twice, and waits for all its owners.
