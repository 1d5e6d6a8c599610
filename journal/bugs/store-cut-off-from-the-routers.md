# A store that was cut off from the routers refused writes for some seconds

**Found by** the tester of large clusters, as a lead, and shown by the tester who checked the record of clients' requests. Both were models.

**How it showed.** With default settings, writes got 503 from 3.4 s after the cut until 4 to 7 s after it. The same store cut off from everyone refused none.

**Cause.** Its peers still heard it, so only control could move its leads, after two of the routers' reports. That takes longer than a write may wait. A router's long probe, which went to the old leader, then kept the group refused for up to 3 s more.

**Fix.** Routers that get no answer ask the followers, and a follower now says so in its remark. A leader whose whole node has had no write for a second then hands over by itself (`consensus/sought.go`). Quick probes go on beside a long one.

- My first form counted every call. The routers' probes alone then moved the leads, so control never learned whom they could not reach, and chose that store. `TestThreeNodesWithAllRolesGetByWithOneLinkCut` caught it.
- Having a follower forward the write was considered. Each call would still wait out an attempt first, which uses up a lane's credit under load.

**Tests.** The case "a store loses its link to the routers" of `TestOneFaultDelaysWritesOnlyBriefly`, and `TestALongProbeDoesNotPutOffTheReturnOfAGroup` in `router`. Both fail without their fix.
In 90 simulated cuts no write was refused, and the longest waited 1.7 s. Before, 23 of 60 refused some.

**Cost.** One atomic addition for each call, and a spare bit in the remark, which format 1 ignores. If control goes on preferring such a store, it takes the lead back every 30 s, and writes wait 1.6 s each time.

**Other single faults.** A tester's "few `unavailable` at single faults" did not show otherwise. In 300 simulated kills, power cuts, pauses, isolations and stalled disks of random lengths, with the return, none was refused, and the longest wait was 1.7 s.

## A store that only some routers miss

**How it showed.** Writes of other routers still came, so the store could not tell that it was missed, and waited for control. The router beyond the cut refused for 4 to 13 s. A node that is both store and router always hears its own.

**Fix.** After an unanswered write, a router pings the store by its own link and through up to three other routers (`member/detour.go`). If only another gets an answer, that one makes its attempts until its own link answers again.
Each such attempt still counts as unanswered in its report, and its probes go the direct way, so control moves the leads as before.

**Not taken.**

- Giving way whenever a follower is sought. A router that reaches few stores would move every lead, and the heir may be cut off as well.
- Having a follower pass the write on. A store's certificate would have to allow writes.
- The routers' relays. They queue a point with their own, so two routers that both miss a group would pass it to and fro.
- Taking the detour after any timeout. That would double the calls to a store that is merely overloaded.

**Test.** `TestOneCutLinkFromARouterToAStoreRefusesNoWrite`, with two routers, six, and three nodes with all roles, and with the link cut either way. All nine cases fail without the fix. On real processes none of 100 writes was refused.

**Cost.** One lock and look-up for each call of a write, and a new call between routers, from cluster format 2 on. Writes wait about 1.7 s at the cut, and take one more hop until the leads have moved.
Reads take no detour, since a router would then answer for a store. They wait for control, as do writes when no router reaches the leader or its standby.
