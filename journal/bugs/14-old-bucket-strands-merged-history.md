# A bucket that was put back stranded merged history

**Found by** rerunning an earlier check (a model).

**How it showed.** The bucket went back to before a merge. It held every point in the merge's inputs, and reads of them failed for good.

**Cause.** The catalog named only the merged segment.

**Fix.** The leader looks in the last manifest from before a damaged window. If its segments are all there and have as many points, it merges them again, by the ordinary edit.

**Not taken.** Making the old segments live again would let a sweep by an earlier catalog delete them.

**Test.** `TestAWindowIsMergedAgainFromABucketThatWasPutBack`.

**What is left.** If the old bucket has only a part of a merged window, all of that window stays unreadable. Replacing it by the part would give up the name of the whole, which a newer copy of the bucket may still have.
`test/known/old-bucket-with-part-of-a-merged-window.py` is expected to fail.
