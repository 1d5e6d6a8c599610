# Do voters go on without a write that only a learner holds?

**Found by** reading [learner-ahead.md](../learner-ahead.md). A proof leaves out a learner's log, so two old disks might elect a leader without a committed entry.

**What the simulator shows.** The write is not lost. A learner is a member, so starting nodes ask it for their marks, and the messages that brought it the entry carried the leader's.
With the learner in reach it exposed both voters. The group waited, `recover` rebuilt it, and the write was served. It was served again too when the learner came back 20 s later.

**What is left.** While the learner is away, or if it saw no later mark, it is no different from a third voter. Those are [two](reads-are-short-while-all-who-saw-more-are-away.md) [other](two-old-disks-drop-a-last-write.md) bugs. Nothing was changed.

**Test.** `TestAWriteThatOnlyALearnerStillHasIsServedAgain`.
