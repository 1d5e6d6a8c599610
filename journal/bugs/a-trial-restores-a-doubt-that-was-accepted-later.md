# A trial failed on a backup that rightly named a loss

**Found by** the simulator, with seed 500710013.

**How it showed.** Every read of the restored cluster said that points are known to be missing.

**Cause.** The fault was the trial's. A group declared the times of some last entries that were in doubt. The only backup was made then, and named that gap. The trial's operator accepted it in the original 7 s later, and never in the restored cluster, which must keep it.

**Fix.** The operator applies the same narrow rule there. Every acknowledged point is still owed. The seed passes with only this change on the commit at which it failed.
