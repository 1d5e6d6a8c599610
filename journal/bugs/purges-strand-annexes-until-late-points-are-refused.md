# Purges stranded annexes until late points were refused

**Found by** a tester of the fixes, a model, as a regression of `abb6d6f2`.

**How it showed.** After a row that was stamped ahead, deletes left annexes unmerged. At 256, postings wait.

**Cause.** A purge is a merge of one annex, so it raised the level. Only 16 neighbours of one level are merged.

**Fix.** A purged annex keeps its level, at no cost.

**Test.** `TestAPurgeKeepsNoNeighboursFromTheirMerge`.
