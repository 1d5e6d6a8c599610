# Maintenance waits for an heir whose host takes its time

**Found by** `TestARollingRestartRefusesNothing`, on a host that took up to a third of the processor time.

**How it showed.** `rolling-restart.sh` stopped after two minutes, since a leadership had not left the second store. No write was refused. Both heirs asked for their leads at one moment, 93 s late.

**Cause.** A follower whose node is robbed or short of time asked for no lead (`contender.claim`), even if its leader's node was in maintenance. The log does not show whether a node is robbed. But with `Node.IsRobbed` made true, `8f602b28` fails the test with the same message.

**Fix.** While the leader's node is in maintenance, the preferred follower asks however little time it has, and even on a probation that it got for lack of time.
That alone was not enough: the idle node in maintenance had the most time to spare, so the heir passed the lead back to it. A node in maintenance now makes no bid.
A leader whose disk or link fails its callers may still give way to one.

**Test.** `TestAStoreInMaintenanceLeadsNothingThoughAllOthersAreRobbed`, which fails without either half, and three cases in the contender's table.
