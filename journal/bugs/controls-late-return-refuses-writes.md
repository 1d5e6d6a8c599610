# Control's late return after a stop of all nodes refused writes for 6 s

**Found by** the tester of the core, a model.

**How it showed.** All nodes stopped for a second. The stores and the router came back and took writes by pledges. Control came back 15 s later, and live points were refused from 3.5 to 9.5 s after that.

**Cause.** No node had carried cluster time through the stop, so control took its absence for a jump, and for 8 s renewed a horizon that lay in the past. Any renewal made the nodes stop asking for pledges.

**Fix.** A node goes on asking while control's clock says that it is waiting out a jump, if a pledge that the node holds is within 10 s of its own clock. So pledges that were keeping up go on, and ones that were not do not begin.
A second stop that added under a quarter to the first was published as the old jump, which hid the wait. Control now measures the jump anew at a stop, where it already began to time it anew.

**Why no point can be misplaced.** The change is only to when a node asks. Pledges and fences exclude each other on each store's disk whether control is up or not, as they must for a node that is cut off from a working control. No clock is part of that.
A node with a wrong clock asks only if a store has already pledged near that clock, so at worst scheme changes wait for the 8 s by which such a pledge rises further.
A store's guards against [an old disk](old-disks-pledge-past-a-forgotten-move.md) apply to these requests as to any. If they have failed, the group was taking points before control returned. Those of the further seconds are declared with the rest, and control's own horizon would have admitted points 8 s later.

**Considered.** Asking during every such wait would also shorten [the wait after a plain stop](wait-after-a-stop-is-over-8s.md). But stores whose clocks are an hour fast then pledge that hour while control is up, which the second test shows.

**Cost.** Pledges are asked for up to 8 s longer. A scheme change in that time can fail and must be repeated, as before.

**Tests.** `TestControlsLateReturnAfterAStopOfAllNodesRefusesNoWrite` in the simulator fails without the fix, and its second case without the part in control. `TestStoresWithFastClocksPledgeNothingByThemWhileControlWaitsOutAStop` fails without the condition on pledges.
