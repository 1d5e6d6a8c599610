# Retried moves off a hung group stopped the horizon

**Found by** the tester of control and clocks, a model.

**Cause.** Each failed fence held the leader's one turn for 500 ms and committed nothing. The renewal of the horizon waited in the same queue, and gave up.

**Fix.** A failed fence renews the horizon before it gives up the turn, as a successful one always did. A store that is down is not called, so a dead group costs no wait at all.

**Test.** `TestMovesOffAGroupThatCannotBeFencedDoNotHoldUpTheHorizon` in the simulator. It fails without the fix. Its stores are up through their deputies, so that each attempt does wait.

**Cost.** None.
