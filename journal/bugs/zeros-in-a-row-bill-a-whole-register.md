# Zeros in a row billed a whole register, and a small reset cancelled a day

**Found by** the tester of public reports and files, a model.

**How it showed.** 20, 20.1, 0, 0, 20.4, 20.5 gave 20.6 kWh. A register that was reset from 0.69 each day gave 0.

**Cause.** The step from 0 to 0 was sound, so the reading before the zeros was forgotten. Any fall within `slack` was negative energy.

**Fix.** Zeros in a row count as one, and a fall to 0 or over half of the way is a reset. A flow keeps its layout: one zero stands for those at either end. Since a later reading decides whether zeros were false, each step to or from a zero covers its own time.

**Left.** Flows that were stored earlier cannot be worked out again. They are [marked](false-zeros-that-went-cold-earlier-keep-a-wrong-energy.md). False readings that are not 0 have [their own fix](false-low-readings-bill-a-whole-register.md).

**Test.** `TestAdjacentRangesAddUpToWhatARegisterTrulyCounted`, and new cases of `TestEnergyOfTroubledMetersIsTheSameHotColdAndAcrossMoves`, seen failing without the fix.

**Cost.** Zeros take the slower loop. A register that runs backwards gets a break as it nears 0.
