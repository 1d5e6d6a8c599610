# A group that was rebuilt under one fast clock could not be left

**Found by** the tester of control and clocks, a model.

**Cause.** The leader took the lowest threshold that the new member may fence from its own wall clock. The dates of the rebuilding, of gaps and of an accepted loss came from it too.

**Fix.** All of those come from cluster time, with the jump that a majority of the members show.

**Test.** `TestAGroupThatIsRebuiltUnderOneFastClockCanBeLeft` in the simulator. It fails without the fix.

**Cost.** None.
