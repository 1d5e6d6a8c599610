# A restored cluster called half a replace done

**Found by** the tester of the operator's tools, a model.

**How it showed.** A replace ran while a backup did. The restored cluster listed it as `done`, and had the old values of 82 meters in 100.

**Cause.** The record of edits came from the newest part, and the points from parts of any age. A cold store's manifests lag behind their record in the same way.

**Fix.** A part calls an import or a replace done only if it was before its snapshot, and a restore only if it had ended in every manifest. A cold store has no snapshots, and a backup has none of a group that was added meanwhile.
So the record now keeps the horizon at which an edit ended, and there that must be before the times that the restore states. Any other is `failed`.
The restored cluster also numbers its edits above every delete and replace that any catalog has taken. It could have reused such a number, which that group would then ignore. That was found by reading.

**Test.** `TestARestoredClusterCallsOnlyThoseEditsDoneThatItHasWhole`.

**Cost.** An edit of the last minutes before a disaster may be `failed` though it is whole. Repeating it does no harm.

**What is left.** Earlier formats do not say when an edit ended. In their backups, one that ended between a part's snapshot and its next call to control is still `done`. In their cold stores, the time at which it began stands in.
