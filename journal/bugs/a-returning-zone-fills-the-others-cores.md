# A returning zone filled the other stores' cores

**Found by** the tester of stalls under load, a model.

**How it showed.** Stores were 65% busy, and a zone was cut off for 15 s. After its return, the other zones refused writes for up to 25 s.

**Cause.** A leader sends a lagging follower at least twice its new entries, so that it always catches up. That floor was each group's, so a store with no idle time paid it for all its groups at once.

**Fix.** While a node lacks idle time, the floor for entries on its disk holds for one group at a time. The others get what the scheduler has room for. A group that needs the follower for its majority never waits, and no group waits over a minute.

**Tests.** `TestANodeWithNoRoomFeedsOneReturningFollowerAtATime`, which fails without the fix, and `TestNoGroupWaitsForItsTurnToFeedWithoutEnd`.

**The first runs on real processes showed nothing.** The host took up to 45% of each core. At the load at which the old program failed, the new one refused writes too, in a run that lacked slack before the cut. At a lower load both held. [Feeding](../feeding.md) has since replaced the turns and their tests, and `test/fixed/long/returning-zone-makes-the-others-refuse-writes.py` has the steps.

**On quiet cores** the script held once, with stores 62% busy, and failed once, at 70%.

**Cost.** On a full store, a group that waits has only two current replicas for longer: by its wait of up to a minute, and by as much again to make that up.

**Tried first.** The tester had a leader send nothing while its writes were late. The follower then stayed behind, and a second cut stopped its groups.
