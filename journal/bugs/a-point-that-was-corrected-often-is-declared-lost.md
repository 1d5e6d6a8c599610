# A point that was corrected often is declared lost

**Found by** the author of [edits](../edits.md), a model. It is not fixed.

**How it showed.** Salvage offers a copy's corrected row, which later replaces have superseded. The stored values are right, but the point is declared lost.

**Cause.** A row's version has 64 bits for the ranks of its fields. Past three replaces, or the 16th field, it keeps only a range for each. Two ranges that overlap do not say which value is later.

**Failed attempt.** Where they overlap, the row of the later replace won. Both cases of the test then passed.
In 100,000 random pairs of histories with eight replaces of six fields, it ended all 9,919 false declarations. But it also dropped an acknowledged correction in silence in 17,274, where today's rule drops none.

**Why no rule will do.** Eight ranks of 25 bits do not fit in 64. So some histories leave the same row and version, though one has superseded the copy's value and the other has lost it.

**Left to try.** A column of ranks for each field would be exact. That is a new format for annexes, their merges and the call of salvage, and was not built.

**Test.** `TestASupersededCorrectionIsNeverLost` is expected to fail.

**Since then.** The cluster still cannot know, but [its answers now say so](../doubts.md), and the tests demand that.
