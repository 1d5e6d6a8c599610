# A return within a cold bucket counted the register as energy

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](false-low-readings-bill-a-whole-register.md).

**How it showed.** False low readings began in one cold bucket, and ended in the middle of the next. That gave 2 kWh for 0.09.

**Cause.** A flow keeps only its first two and last two readings, and is made with no knowledge of earlier ones.

**Fix.** A bucket's row ends before each reading whose energy may depend on earlier rows, or bear on later ones (`FlowBuilder.Room`). Such pieces are no new format. A run that shows a level also lost what it counted afterwards, and now ends at once.
The tester of the simulator, a model, found that a leap after a return added another amount in a shorter range. A search of 1,500 hostile registers over every range found more such cases, which are mended too.

**Limit.** A row of hours hides single false readings. A later return, whose row says `estimated`, may then be off by what that hour counted.

**Test.** `TestAdjacentRangesAddUpToWhatARegisterTrulyCounted`, `TestALeapAfterAReturnAddsTheSameInEveryRange` and `TestAReturnFromSeveralFalseLevelsAddsTheSameInEveryRange`.

**Cost.** Not timed: each reading of a register is judged twice as it goes cold. A troubled one has more rows.
