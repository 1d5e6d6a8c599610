# A group went back to a returning store, and dropped what it had taken since

**Found by** the review of the last changes (a model).

**How it showed.** After `recover`, the group took 1,200 new points, which went cold. One old store was switched on. Control rebuilt the group from that store's copy unasked, and the 1,200 were gone.

**Cause.** Control went back to any copy that salvage could not add whole and that had twice as many log entries since the parting. It never asked whether the present history could be salvaged in turn. Cold points cannot be.
Every cold segment of a copy counted as left over, even one that the group had, so the step was easy to reach.

**Fix.** The step is removed. Conditions on it were considered and dropped: even when they all hold, points that the present replicas acknowledged are unreadable until they are salvaged back. Three things take its place.

- Salvage no longer stops at 67 M points a group.
- A copy's cold time is no leftover as far as the group has the same segments, or its catalog continues the copy's (`Catalog.Shares`). The copy's catalog is followed through its log, since its checkpoint may be older than its last handover.
- The same mistake was in the choice of an heir, which took the longer of two histories. It now takes the one with the later floor, where terms or leaderships prove that they have parted.

**Tests.** `TestAStoreThatReturnsCostsNoPointThatItsGroupsHaveTakenSince` and `TestOfTwoHistoriesTheLaterGoesOn`. The ruinous trials and the fault run excused any point in a declared span, which hid this.
They now owe every point that is acknowledged after the loss.

**Cost.** A long hot history comes back through salvage, which is far slower than adopting the copy. Cold points that only a copy's own catalog names stay declared, and the copy is kept.
