# A true wrap after a quiet day was dropped

**Found by** a tester of the fixes to energy, a model. No release had it.

**How it showed.** A register that is read daily counted 40 kWh, and then 240 as it wrapped. That day gave 0 with no mark. A false zero beside such a wrap lost the part below the modulus.

**Cause.** Since `7dc19f8c`, a wide wrap was told from a new meter by the pace of the one step before it, and a zero has none.

**Fix.** The reading after the wrap shows the meter's use too, since a new meter has counted that as well. The wrap counts if its part below the modulus is at most ten times that, or ten times what the last step's pace would give.
Counted or not, its rows say `estimated` unless it keeps the pace. Across zeros it counts only within five steps: without that bound, twice as many new meters that rest at 0 were billed a wrap as before.

**No rule is always right.** 99,860, 99,900, 140 is a shop's wrap after a Sunday, and also a meter that was exchanged at 99,900. An exchange within an hour's rate of the modulus, or in step with the pace, still passes for a wrap with no mark.

**Test.** New cases of `TestANewMeterIsNoWrap`, `TestAWrapInDoubtIsAnEstimateInEveryRange`, and [a million meters](../register-rule.md).

**Cost.** A few more exchanges near the modulus are billed a wrap, as `estimated`.
