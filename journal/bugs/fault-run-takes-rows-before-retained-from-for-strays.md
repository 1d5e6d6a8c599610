# The fault run took rows before `retained_from` for strays

**Found by** a model that ran the fault run with 68 stores, on seed 41.

**How it showed.** After a fault had lengthened the cold retention, four answers each had 179 summaries from before their `retained_from`. The checker called them out of range. None came twice.

**Cause.** The checker was behind [an earlier fix](imported-history-is-hidden-after-a-longer-retention.md), since which such an answer has all that its groups still hold. The simulator's check had been changed with that fix.

**Fix.** The record notes a fault that lengthens the cold retention. Only after one may such rows come, and they must still be made of points that were sent, each once.

**Test.** The run's record, checked again. With that fault noted, its rows pass. Without the note they still fail, and so does one of them with its counts doubled.
