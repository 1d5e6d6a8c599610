# Two nodes never heard of the successor of their third

**Found by** the simulator, with seed 10750009008 on a commit that did not land: no group had a leader a minute after the last fault.

**How it showed.** Of three nodes with all roles, one was away while a second was replaced. The remaining one then came back on a disk from before that. Both asked the retired node for a proof, for ever. The successor had everything, but needed one of their votes.

**Cause.** A node learned views only from those that it knew of. The successor polled both all the time, and each poll showed its newer revision, but only a node with no cluster acted on that.

**Fix.** A node that hears nothing from control pulls the view of a poller that has a later revision of the same incarnation. It then knows whom to ask for its proof.

**Test.** `TestAnOldDiskAndANodeThatWasAwayFindTheSuccessorOfTheirThird`. Its first form retired the third and demanded every point, and passed only with the fix. But a retirement beside a node that is away succeeds on few seeds, so it now demands that both hear of the successor.
