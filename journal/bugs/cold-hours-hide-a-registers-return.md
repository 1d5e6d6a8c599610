# Cold hours hid a register's return

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](return-within-a-cold-bucket-counts-the-register-as-energy.md).

**How it showed.** A register read 5 kWh low for over an hour, with one spike meanwhile. Its buckets gave the true 0.37 kWh, and their hours 5.36.

**Cause.** The trail took what a row had counted from its second reading, even if that was the spike. It then held that too much had been counted since the fall.
Hot time had a like fault. The step up from a false zero passed for the meter's pace, so a return right after it was no leap.

**Fix.** The trail counts from the reading before a false one, if the row went on from there. A step that doubles the register is no pace.

**Tried first.** Ending a row of hours before every reading that a trail must see. It is simpler, but the tests' noisy register then read 9.1 rows an hour, where they allow 3.

**Limit.** Of 100,000 such registers, [48 are wrong by hour](../register-rule.md), all as `estimated`. Before, 18,138 were, 8,573 of them with no mark.

**Test.** `TestAReturnAddsTheSameFromHoursAsFromBuckets`.

**Cost.** A troubled register has a few more runs.
