# A group went back to a copy, and then dropped that copy's points

**Found by** the tester of control and recovery (a model).

**How it showed.** After `recover` from a stale survivor, the time of the outage went cold. The stores with every point returned, and the groups went back to them. Up to 7,400 points were then missing from complete answers.

**Cause.** The group that had gone back found a manifest that continued its catalog, which was that of the history just left. Taking it raised the cold bound over the copy's own points. The copy counted as held by its place in the log.

**Fix.** A group no longer goes back: see [02](02-going-back-drops-newer-points.md). The points whose time is cold stay in their copies, and their span stays declared.

**Test.** `TestAStoreThatReturnsCostsNoPointThatItsGroupsHaveTakenSince`, in which any point that a read lacks must be declared.

**Cost.** As for 02.
