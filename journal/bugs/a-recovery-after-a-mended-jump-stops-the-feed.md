# A recovery after a mended jump stopped the feed

**Found by** the simulator, with seed 102 at `789777a4`.

**How it showed.** All clocks had been three years ahead, and were mended. Control and the groups were recovered half a minute later. The feed then gave no new point, and all its answers were complete.

**Cause.** A group that is rebuilt while a node is unheard [closes time up to the present](a-recovered-control-reopens-time-that-the-feed-called-final.md). It took the present from the horizon, which keeps a jump that it has followed.

**Fix.** It goes by what the clocks show now.

**Test.** `TestTheFeedGoesOnAfterARecoveryThatFollowsAMendedJump`.

**Cost.** None. No release had the bug.
