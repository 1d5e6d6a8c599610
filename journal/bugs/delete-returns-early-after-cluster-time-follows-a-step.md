# A delete returned before its end after cluster time had followed a step

**Found by** the tester of the core, a model.

**How it showed.** All clocks stepped 9 s ahead, and cluster time followed. A delete up to the present returned 9 s before its end, and the readings of those seconds got a `conflict`.

**Cause.** It waited by cluster time and control's clocks, which both had the step.

**Fix.** It also waits by the start of the range of the true time.

**Test.** `TestADeleteOutwaitsAStepThatClusterTimeHasFollowed`, which fails without the fix.

**Cost.** After such a step, or a power cut of under 10 s, a delete takes that much longer. It is still within 14 s.
