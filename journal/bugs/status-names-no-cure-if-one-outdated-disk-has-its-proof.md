# Status named no cure if one of two outdated disks had its proof

**Found by** `TestPointsThatWereAddedAndThenRolledBackAreDeclared`, once other changes had moved its timing.

**How it showed.** Two disks went back to before a change of members, and the third was empty. The group had no leader for good, but status named no command, and `recover` would not list it.

**Cause.** Control called a group outdated only if every replica waited for the removed member. One had got its proof before its node heard of the removal, and could elect nobody alone.

**Fix.** Replicas with a proof that still count a removed voter do not speak against that, if they are too few to elect a leader.

**Test.** That trial, which failed without the fix, and `TestAGroupIsOutdatedThoughOneOfItsOldDisksHasItsProof`.

**Cost.** None.
