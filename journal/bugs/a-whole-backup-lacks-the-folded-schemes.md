# A whole backup lacks the folded schemes

**Found by** the tester of the operator's tools, a model.

**How it showed.** The backup's bucket refused one upload for a second. The backup was called whole, and a cluster restored from it took no import or correction of folded time.

**Cause.** A failure to copy the folded schemes was only logged, as no point was thought to depend on them. Imports do.

**Fix.** Copying them is part of writing the backup's record, by a confirmed view. It is repeated, and makes room, like any other upload. `restore` says what their lack costs.

**Left.** An earlier backup that lacks them is mended only by the next one to the same bucket. A restore from the cold store lacks them if the cluster was lost within about 2 s of a fold.

**Test.** `TestARestoredClusterListsTheFoldedSchemesOrSaysThatItCannot`.

**Cost.** One more call to control for each backup.
