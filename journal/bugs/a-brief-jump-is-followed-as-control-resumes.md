# A brief jump was followed as control resumed

**Found by** the simulator, in a trial whose expired data never gave back its space.

**How it showed.** All nodes had restarted, and control took 7 s to work again. Just then its clocks alone were hours ahead, for 2 s. The horizon followed for good, so scheme changes took effect hours later, and points that far ahead were stored.

**Cause.** After a stop, a jump counts as having lasted since the nodes' start, so that right clocks need not wait twice.

**Fix.** That no longer holds for a large jump which most nodes deny.

**Test.** `TestTheHorizonIgnoresABriefJumpAsControlResumesLate`.

**Cost.** If most nodes return from a long stop with slow clocks, and control's are right, writes can wait up to 8 s longer.
