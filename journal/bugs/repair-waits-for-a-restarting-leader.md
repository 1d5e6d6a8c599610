# While control's leader kept restarting, a dead store was never replaced

**Found by** the tester who checked the record of requests, a model.

**Cause.** Each leader counted a store's absence from zero, and the preferred leader takes the lead back at each start.

**Fix.** A node's record says since when it is down, in cluster time, which does not count a stop of all nodes. A new leader goes by that once it has missed the node for 3 s itself.

**Test.** `TestADeadStoreIsReplacedThoughControlsLeaderKeepsRestarting` in the simulator. It fails without the fix.

**Cost.** A new field in the view, from cluster format 2. A store that is up but cannot write its log is still timed by each leader anew.
