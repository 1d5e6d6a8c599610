# Deletes pile up annexes behind a row that is stamped ahead

**Found by** a tester of the fixes to deletes, a model, as a regression of `abb6d6f2`.

**How it shows.** After such a row was imported, 20 rounds of late points and a delete left 211 annexes. With no deletes there were at most 25. The code holds all late points at 256, which this run did not reach.

**Cause.** All postings after that row share a period, in which only 16 neighbours of one level are merged. A purge raises its annex's level, which cuts off the run before it.

**Fix.** A purged annex keeps its level, at no cost.

**Test.** `TestAPurgeKeepsNoNeighboursFromTheirMerge`.
