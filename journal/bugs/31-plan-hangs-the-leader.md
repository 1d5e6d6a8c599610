# A dry run of the autopilot hung control's leader

**Found by** the tester of control and clocks, a model.

**How it showed.** `GET /v1/plan`, just as a store returned, sent the leader into an endless loop with its lock held. It stayed leader, so the horizon stopped.

**Cause.** The view had the store back while the planner still had it as away. So a group was both to be left and the best home for its own ranges, and the loop that empties it never ended.

**Fix.** A group is never a home for its own ranges, and a node that serves in the view is not overdue, whatever the planner last saw.

**Test.** `TestADryRunJustAsAStoreReturnsPlansNoEvacuation`, which hangs without the fix.

**Cost.** None.
