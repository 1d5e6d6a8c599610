# After two rebuildings, salvage could store a point in the wrong group

**Found by** reading the journal of an earlier repair.

**How it showed.** In the simulator, a copy had a point of folded time from between two rebuildings. Salvage stored it in the copy's group, though the copy had missed the schemes of that time.

**Cause.** A group's record had only its last rebuilding.

**Fix.** From cluster format 4 it keeps them all. Such a point stays in its copy, and is declared, if it is from after the first that the copy missed.

**Test.** `TestAFoldedPointFromBetweenTwoRebuildingsIsLeftOver`, which fails without the fix.

**Cost.** One number in the view for each rebuilding.

**What is left.** A record that was overwritten before format 4 cannot be mended.
