# A restore stated a time after salvaged points that it lacked

**Found by** the tester of what the journal admits, a model.

**How it showed.** Salvage brought 500 points back, and every disk was lost before they reached the cold store. They were older than both times that `restore` stated, so no collector sent them again.

**Cause.** Salvage posts old points as late ones. The restore took the time of a posting for that of its acknowledgment.

**Fix.** An annex that has no copy, and reaches back before its group's last loss or rebuilding, lowers the stated time to its first point. Manifests already had those times, so this holds for existing buckets.

**Not taken.** Doing so for every annex without a copy. A fleet always has one, and the stated time would be days too early.

**Test.** `TestARestoreStatesNoTimeAfterSalvagedPointsThatItLacks`.

**Cost.** For a hot retention after a loss, an ordinary late point can lower the stated time too.
