# A sound exchange became a break in cold time

**Found by** the tester who compared answers with a reference, a model.

**How it showed.** A net total that was reset from 0.9, and declared so, had a break that nothing could settle, and a day of marks.

**Cause.** The exchange's offset was added to the row's largest step, which was the reset itself. What might break was then taken for a break.

**Fix.** The step rises by no more than all of the row's do, and likewise falls. If it still may break and need not, it marks, but is neither counted nor listed.

**Test.** `TestASoundExchangeOfANetTotalIsNoBreakInEitherTier`.

**Cost.** None.
