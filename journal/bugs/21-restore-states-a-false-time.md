# A restore from the cold store stated a false time

**Found by** the tester of the operator's tools and the reviewer of the last changes, both models. A cluster that was lost while it reclaimed came back without its stranded blocks. One that was lost just after a salvage came back without the salvaged points. Both restores claimed all points up to a later time.

**Cause.** The stated time was `mirrored`, which passes stranded time and added layers.

**Fix.** A restore takes the stranded copies as blocks. Where two copies may share points it takes the larger, and declares a gap for the other. It also declares one for each live block below `mirrored` with more points than its copies, which covers an added layer and a merge of one, and for one that may have gained fields. The stated time is at most the start of the first such gap.

**Test.** `TestARestoreFromTheColdStoreTakesOrDeclaresEachPointOfSealedTime`.

**Cost.** A stranded copy that overlaps a larger block is declared as lost, though the bucket has it. Merging the two point by point would need the new cluster to absorb from a bucket that is not its own.

**Also tried.** Capping the time at the first added layer was the reviewer's proposal. It misses a layer that a merge has already swallowed.
