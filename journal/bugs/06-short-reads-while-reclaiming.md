# Reads were short and complete while a group reclaimed

**Found by** the review of the last changes (a model).

**How it showed.** After `recover` from a sound but stale survivor, with a slow cold store, a read gave 1,000 of 3,600 points and said complete.

**Cause.** No read looked at the search for lost history, or at stranded copies. Nor did a replica know that it lacked a reclaimed block, for which it has no sources to read.

**Fix.** A page is refused if it touches such time, unless a gap that was declared since the rebuilding makes the answer say what it lacks. Reclaimed blocks carry a mark, which merges pass on. A replica without one also hands nothing over and backs nothing up.

**Tests.** `TestAStaleSurvivorTakesBackAllThatTheBucketHasAndNoReadHidesTheWait` and `TestAReplicaKnowsThatItLacksReclaimedPoints`.

**Cost.** If the cold store is away after a rebuilding with no gap, reads of the group's past get a 503 until it is back.
