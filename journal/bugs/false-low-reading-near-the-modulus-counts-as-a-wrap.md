# A false low reading near the modulus counts as a wrap

**Found by** the fixer of energy, a model, among [a million meters](../register-rule.md). It is open, and no fix was tried.

**How it shows.** 99,980, 0.1, 99,982 adds 20.1 kWh for 2, with a break and no `estimated`. The error is at most an hour's `rate`, or four steps of the meter's own.

**Cause.** The wrap is plausible, so it counts before the next reading shows that it was false.

**Test.** `test/known/false-low-reading-near-the-modulus-counts-as-a-wrap.py`, which is expected to fail.
