# A bucket that was put back stranded merged history

**Found by** rerunning an earlier check (a model).

**How it showed.** The bucket went back to before a merge. It held every point in the merge's inputs, and reads of them failed for good.

**Cause.** The catalog named only the merged segment.

**Fix.** The leader looks in the last manifest from before a damaged window. If its segments are all there and have as many points, it merges them again, by the ordinary edit.

**Not taken.** Making the old segments live again would let a sweep by an earlier catalog delete them.

**Test.** `TestAWindowIsMergedAgainFromABucketThatWasPutBack`.

**A part of a window** stayed unreadable at first, since replacing the window by the part would give up the name of the whole, which a newer copy of the bucket may still have. The catalog need not change, though. The leader now keeps
the older manifest's segments in memory as stand-ins. A query reads them if they have all the time that it selects of that window, and otherwise fails as before. No count can vouch for a part. So its manifest must be in the lineage or, if that has forgotten its era, of the only history in the bucket.
`TestAnOldBucketGivesThePartThatItHasOfAMergedWindow` shows it.

**Not taken.** The old bucket may also have copies of the hot blocks of the window's later days. Salvage can add points to hot time, so nothing shows that they are whole, and they are not read. They stay in the bucket until they expire.
