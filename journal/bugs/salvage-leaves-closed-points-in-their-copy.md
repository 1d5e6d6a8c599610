# Salvage left sound, closed points in their copy

**Found by** the tester of the last fixes, and a fixer by reading (models).

| How it showed | Cause | Fix |
|---|---|---|
| The cold store was down, and the only survivor had one damaged block. After `recover`, its other blocks read as lost until the cold store returned | A group that had yet to search the bucket took no closed time. Under format 1 a layer displaced the mirrored blocks of its time | Format 2 absorbs those, so the group takes the points at once if the cold store is away. The search may yet show that their time is cold, so the copy stays and offers them again |
| A copy had missed a scheme, and its closed points belonged to another group. They stayed in the copy, and were declared under the wrong meters | Control has to know of each addition to closed time, since a later gap must cover it. It could only infer that from the group's own gaps | A leader with no such gap announces the addition in its report, and waits until the view has it (`closed.go`). That also covers a tail's additions, which nobody had noted |

**Tests.** `TestTheSoundBlocksOfCopiesAreServedWhileTheColdStoreIsDown`, `TestWhatWasSalvagedWithoutTheColdStoreIsServedOnceBesideItsHistory` and `TestSalvageAddsClosedPointsToAnotherGroupOnceControlHasNotedThat`.
On real processes the first case now reads 2,000 rows of 2,000.

**Cost.** Mirrored blocks of time that was salvaged first come back point by point, and not as files. An addition with no gap waits for control. The notice is a new use of a report's gap, from cluster format 2. Format 1 behaves as before.

## A regression

**Found by** the tester of that fix (a model). A former leader returned while the cold store was down. A value in its log that had never been acknowledged was salvaged first, and displaced the acknowledged one that the bucket had.

**Fix.** Only a checkpoint's points are taken early, since they were committed. A flag in the request says so, from cluster format 2. `TestAnUnansweredValueDoesNotDisplaceOneThatOnlyTheColdStoreHas`.

**Cost.** Closed points that are only in a copy's log still wait for the cold store.

## A lead

The same tester saw a sole survivor with a damaged block given up just as the cold store returned, so that its group was rebuilt twice. Points that the bucket held then stayed declared as lost. That has [its own entry](survivor-forgets-the-copy-of-a-damaged-block.md).
