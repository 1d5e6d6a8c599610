# Holes that hid a change of leader left a false loss

**Found by** the fixer of false losses, by reading. A later one wrote the test.

**How it showed.** Each of a group's logs had a hole, and the lead had moved within some of them. Every point was served again, but reads said `lost`. The test failed on 199 of 300 random layouts.

**Cause.** Such a copy never counted toward the proof that nothing is missing. It also took the entries after its hole for the former leader's, so it could not fill another copy's hole.

**Fix.**

- A copy's lineage marks a leadership that a hole hides, with its term. Its entries then no longer pass for another leader's.
- Control leaves such a copy to salvage, which declares a loss of its own if the hole stays open.
- Among copies from between the same two rebuildings, a term stands in for the hidden id. Runs from several copies are strung together, and count once they reach the term of the entry after the hole.
- A review takes the hidden id from the group's lineage, if no seam lies between. Otherwise a late copy with such a hole would have become a new false loss.

**Test.** `TestHolesThatHideChangesOfLeaderAreALossOnlyWhereAllOverlap`. Where all three holes overlap, it requires the loss to be declared.

**Cost.** A hole that the first question does not fill is asked for again. Filling by term needs cluster format 4.

**What is left.** If a hole takes the last entries of a group that was idle, nothing shows where that log ended. With two such logs the time stays declared, as it must: the holes may have held a write.
