# Status called a restore done during a change of leader

**Found by** the tester of the operator's tools, a model. For about 0.2 s after a leader gave up the last group that was copying, status was ok with no `restoring`. Removing the source then lost the cold data.

**Cause.** Only a leader reported borrowed segments, so a group with no leader reported nothing.

**Fix.** Every replica reports them. A replica's catalog can only lag, so all say `restoring` for as long as it is true. A replica that borrows does not rest, so that its word does not linger.

**Test.** `TestARestoreIsNotCalledDoneWhileAGroupHasNoLeader`.

**Cost.** The spare replicas of a restored cluster apply their logs until the cold tier has been copied.
