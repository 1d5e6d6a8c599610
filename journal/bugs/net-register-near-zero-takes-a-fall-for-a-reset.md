# A net register near 0 takes a fall for a reset

**Found by** a tester of the fixes, a model. It is open for a single fall. `c330190e` is right.

**How it shows.** A register that also runs backwards gave −1.3 kWh for −2.5, with breaks and no `estimated`.

**Cause.** [A fall of over half is a reset](zeros-in-a-row-bill-a-whole-register.md), even within the slack, unless the register goes on falling.

**Fix in part.** Such a fall is `estimated` if the step before it fell too.

**No rule can mend the rest.** 0.5, 0.9, 0.3, 0.6 is a net register that gave 0.6 kWh back, and also a plug's that was reset. Counting the fall cancels the plug's day, as that release did. Marking it marks every such plug each day.

**Test.** `TestABreakAfterAPlausibleFallIsAnEstimateInEveryRange`. `test/fixed/net-register-near-zero-takes-a-fall-for-a-reset.py` failed until [breaks were marked](../breaks.md).

**Cost.** A register that runs backwards through 0 has an `estimated` row there.
