# A split waited for as long as all clocks had been ahead

**Found by** the tester of what the journal admits, a model.

**How it showed.** All clocks were a day ahead for 15 s, and were mended. A split then took effect a day later.

**Cause.** The horizon and the pledges followed a jump that all nodes showed, and never fall.

**Fix.** The live time still follows. But where monotonic clocks refute the jump, the horizon and the pledges go only as far as a point that waits at a router, or in an import. A router is ready if the horizon would follow, since it would otherwise get no point to ask with.
The script at first still failed: an election in the cluster's first seconds passed for a stop that no machine had timed, because a member read only the stopwatch of its previous process.

**Not taken.** Lowering the horizon. No scheme may appear below one that a router has shown, so every node and every pledge would have to be called back first.

**Test.** `TestFastClocksPutOffSchemesOnlyAsFarAsPointsBoreTheirTime` and `TestPointsThatShareAJumpOfAllClocksAreStored`. `TestAJumpOfMostClocksCostsNoWriteAndAgesNothing` used to require the wait, and now forbids it.

**Cost.** The first point that shares such a jump waits up to half a second more. In an import, or while control is away, it needs one retry.

**What is left.** If all machines were off, nothing refutes the jump, and the horizon follows as before: `test/known/split-waits-a-day-after-a-reboot-with-fast-clocks.py`. So do the pledges of stores that start without control.

**An attempt at that.** The horizon waited for a point after a power cut too, and control raised it itself before a scheme. The script held, as did the trials of clocks, stops and restarts.
But on a cluster with right clocks and no traffic, the horizon then stayed at the cut. A delete with a `--to` of five seconds ago got a 409, which it does not get now. Edits, losses and the feed also go by the horizon, so the change was not kept.
