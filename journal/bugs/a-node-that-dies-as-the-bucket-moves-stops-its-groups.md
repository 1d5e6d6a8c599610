# A node that died as the bucket was moved stopped its groups

**Found by** the tester who followed the others' leads, a model.

**How it showed.** One of three nodes was killed within a second of `settings --cold-url`. The rest stayed in `awaiting_proof`, though both buckets worked.

**Cause.** A node refused the former bucket as a witness once its view had the move. The groups' logs still named it, and could not change that without it or the dead member.

**Fix.** A node serves the former name from the former bucket.

**Test.** `TestANodeThatDiesAsTheBucketMovesStopsNoGroup`.

**Cost.** None.
