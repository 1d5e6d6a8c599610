# Admitted limits of control that were looked at again

The first two came from the journal and the manual. The last was a lead of the tester who checked the record of requests, a model.

| Limit | What was tried or found |
|---|---|
| Most of control's clocks are wrong for over an hour, and are believed | Cluster time now waits while most nodes deny the jump: see `control-alone-ages-the-data.md`. The limit stays where half of the nodes jump. Never believing them would leave a cluster that was formed with wrong clocks, or stopped for a week, wrong for good. From inside, a long stop and a jump ahead are the same. Only a source of time outside the cluster could tell |
| Most of control's clocks are ahead for over 8 s, and scheme changes then wait for that time | A horizon that a router has shown cannot be taken back, so it now follows such a jump only with half of all nodes' clocks. Otherwise schemes change as usual, and `future` goes by cluster time. If control alone is right, requests with many meters ahead get a 503, as in `33-slow-clocks-refuse-live-points.md`. `TestWhileControlAloneIsAheadSchemesChangeAndAFastMeterIsRefusedForGood` and two cases of `TestAJumpOfMostClocksCostsNoWriteAndAgesNothing` fail without it. The limit stays where half of the nodes jump, or in the hour after a stop of all. Following only when points need it would not help, since any fast meter would ask for that |
| Three nodes with all roles refused writes across one cut link | The handovers for stores that routers cannot reach mend this too. `TestThreeNodesWithAllRolesGetByWithOneLinkCut` guards it |

The first form of both counted only the nodes that were up. A model showed that a control which was cut off then believed its own clocks, and expired all history. Silent nodes now count, and not as assent (`TestControlDoesNotTakeSilenceOrAStopForAssentToItsClocks`).
Two seeds then refused a live point: a new leader that was outvoted went by a cluster time that still lagged. It now waits 8 s, and takes no time earlier than most nodes' clocks (`TestAnOutvotedControlPutsThePresentNoEarlierThanMostNodesClocks`).
Counting all silent nodes let old routers, which nobody need retire, keep cluster time behind for good. A node that is down and holds no replica is now left out while some router is up (`TestRoutersThatAreLongGoneDoNotKeepClusterTimeBehind`).

The promises state the two limits of clocks.
