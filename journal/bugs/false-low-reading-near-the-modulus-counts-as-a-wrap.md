# A false low reading near the modulus counts as a wrap

**Found by** the fixer of energy, a model, among [a million meters](../register-rule.md). It is open for a range that ends at the false reading.

**How it shows.** 99,980, 0.1, 99,982 adds 20.1 kWh for 2, with a break and no `estimated`. The error is at most an hour's `rate`, or four steps of the meter's own.

**Cause.** The wrap is plausible, so it counts before the next reading shows that it was false.

**Fix in part.** The break that comes back from the wrap is `estimated`. Of 10,000 wrapping registers with one reading of garbage, 259 are wrong with no mark, where 627 were.
The value stays, since those readings are also a true wrap and then one stale reading. Up to the false reading, they are just a true wrap.

**Test.** `TestABreakAfterAPlausibleFallIsAnEstimateInEveryRange`. `test/fixed/false-low-reading-near-the-modulus-counts-as-a-wrap.py` failed until [breaks were marked](../breaks.md).
