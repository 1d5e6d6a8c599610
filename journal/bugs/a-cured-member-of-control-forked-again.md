# A cured member of control forked again

**Found by** the simulator, once another fix had shifted its timing.

**How it showed.** A forked node that had been a member of control lost its file `view`, as the manual's cure says. It stopped as `forked` again.

**Cause.** Its old replica of control replayed its log, and gave the node the forked view before the recovered control had answered.

**Fix.** A node that has bequests and no view takes none from its own replica.

**Test.** `TestAForkedNodeKeepsItsOrdersThroughTheCure` failed on 10 of 40 seeds, and now on none of those.
