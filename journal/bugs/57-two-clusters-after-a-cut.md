# Two clusters stayed after a recovery, though the cut had healed

**Found by** the tester of control and recovery, a model.

**How it showed.** An operator recovered control on the small side of a cut. A minute after the healing, each side still acknowledged writes, and read only its own as complete.

**Cause.** A node leaves its source of views only when that has no news, and no control called the nodes that it counted as down. The sides met only by chance.

**Fix.** A control leader asks one control node that is down for its view every half second. The earlier control thus learns of the later, and ends. Its nodes then find the later one,
and the copies of groups that were rebuilt are salvaged as after any recovery. A node that has a scheme which the later control lacks stops, as before.

Writing the test showed a second fault. If the far side had replaced a member meanwhile, the group ignored the recovered record as older than its own membership, and the cluster never settled.
A recovery now gives every group's record a new revision.

**Test.** `TestTwoControlsBecomeOneWhenTheCutHeals` in the simulator. It fails without either change. Its first form passed without the leader's calls, because in the simulator a member was always left polling the lost one.

**Cost.** While the cut lasts, both sides can still serve, which nothing on one side can prevent. The dry run now says so.
