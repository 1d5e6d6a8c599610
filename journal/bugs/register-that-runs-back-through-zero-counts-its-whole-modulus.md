# A register that ran back through 0 counted its whole modulus

**Found by** a tester of the fixes, a model. `d01fbafc` brought it in, and no release had it.

**How it showed.** A net register with a modulus of 100,000 fell by 0.7 kWh a reading, through 0. Its energy was 99,995.1 kWh in place of -4.9. Slower ones were right while hot, and wrong once cold.

**Cause.** A fall to near 0 may be a reset, until the next reading falls too. The rule then took the plain difference over both steps, and so left out a wrap in the second.

**Fix.** It adds the first fall to the second step as that was judged.

**Test.** `TestARegisterThatRunsBackThroughZeroCountsNoModulus`, seen failing without the fix. Both of the tester's scripts hold, with their trigger and without.

**Cost.** None.
