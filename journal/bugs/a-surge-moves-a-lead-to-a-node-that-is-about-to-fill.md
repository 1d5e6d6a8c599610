# A surge moved a lead to a node that was about to fill

**Found by** `TestGoodputHoldsThroughAnOverload`, whose seed 4 began to fail after unrelated changes. `8f602b28` has the bug too.

**How it showed.** In an overload of three equal stores, a modest write was refused after 3 s, or goodput fell by a quarter or more.

**Cause.** Two ticks into the surge, the first store to fill gave a group to a peer that still claimed a quarter of its time. That peer then led three groups and filled too, and the former leader was on probation.

**Fix.** A move that makes the leads less even waits until the leader has been short for half a second, unless the heir is at ease.

**Wrong guesses.** Detours were not the cause: none was taken. A probe of health that times out at a busy leader does send the router's next writes to a follower (`search`, in `groupcall`). Keeping a leader that was confirmed within the last second did not mend seed 4, and 3 of 84 seeds still failed, so that change was not kept.

**Test.** `TestTheOnsetOfASurgeMakesTheLeadsNoLessEven`. Of the overload's seeds 1 to 168, 10 failed before and 3 do now. On `8f602b28`, 7 of seeds 13 to 168 fail.

**Left.** Seeds 17, 83 and 117 fail. In 83 the lead moves by delay, before its node counts as short. The other two are not traced.

**Cost.** Such a move comes up to 0.3 s later.
