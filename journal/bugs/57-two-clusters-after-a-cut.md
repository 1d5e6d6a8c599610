# Two clusters stayed after a recovery, though the cut had healed

**Found by** the tester of control and recovery, a model.

**How it showed.** An operator recovered control on the small side of a cut. A minute after the healing, each side still acknowledged writes, and read only its own as complete.

**Cause.** A node leaves its source of views only when that has no news, and no control called the nodes that it counted as down. The sides met only by chance.

**Fix.** A control leader asks one control node that is down for its view every half second. The earlier control thus learns of the later, and ends. Its nodes then find the later one,
and the copies of groups that were rebuilt are salvaged as after any recovery. A node that has a scheme which the later control lacks stops, as before.

Writing the test showed a second fault. If the far side had replaced a member meanwhile, the group ignored the recovered record as older than its own membership, and the cluster never settled.
A recovery now gives every group's record a new revision.

A later fault in the fault run showed a third. Members with no other role went on renewing the horizon beyond the cut, and stopped as forked once the new control had made a scheme below it.
Such a node places no point, so its horizon no longer counts against a new incarnation. Its view file is written anew then, or it could not have been read back.
`TestMembersThatOnlyRenewedTheHorizonBeyondACutGoOverToTheRecoveredControl` fails without either change. A member that is also a store or a router still stops, since it may have used that horizon.
The next run forked a store that started as the cut healed, and took the given-up control's horizon first. A control that hears no store or router, and lacks a member, now holds its horizon still, and for 3 s more
(`TestAStoreThatMeetsTheGivenUpControlFirstGoesOverToTheRecoveredOne`). Without the second condition, a leader that was merely cut off stopped the horizon for nodes that followed the other members.

**Test.** `TestTwoControlsBecomeOneWhenTheCutHeals` in the simulator. It fails without either change. Its first form passed without the leader's calls, because in the simulator a member was always left polling the lost one.

**Cost.** While the cut lasts, both sides can still serve, which nothing on one side can prevent. The dry run now says so.
