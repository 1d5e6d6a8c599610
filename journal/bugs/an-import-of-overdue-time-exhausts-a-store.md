# An import of overdue time ran a store out of memory

**Found by** the tester of edits, a model.

**How it showed.** While the cold store was away, an import into a day that was due to be cold took a store past 4 GiB.

**Cause.** The command and the router send large calls for time that should be cold. The leader widened each of a million hot points to 64 fields, and posted them as one batch.

**Fix.** The leader posts a call in bounded batches, and puts off what is left after 10 s. The store of the report now peaks at 411 MiB.

**Test.** `TestALargeCallOfHotPointsIsPostedInSmallBatches`.

**Cost.** A call of over 65,536 hot points, or of 16,384 with 64 fields, takes several postings.
