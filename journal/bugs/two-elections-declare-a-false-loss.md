# Two elections in a row declared a false loss

**Found by** the tester of new seeds, a model, with seed 10500910507.

**How it showed.** With five replicas and only network faults, reads said `lost` until an operator accepted a loss that never was.

**Cause.** A tail that was set aside gave the place where it parted from the new leader's log as its commit index. A third leader then replaced an entry before that place.

**Fix.** A tail has the true commit index, and all the entries above it.

**Test.** `TestATailThatTwoLeadersReplaceInTurnShowsNoLoss`, which fails without the fix.

**Cost.** A tail may hold a few more entries. A loss that an earlier release declared in this way still has to be accepted.
