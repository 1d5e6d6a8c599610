# Cold energy was counted twice after a move away and back

**Found by** the tester of reads, a model.

**How it showed.** An hour had 4.75 kWh while hot, and 4.86 once cold.

**Cause.** An hour's flow that lay within one bucket was never read again, though it could join two pieces of that bucket.

**Fix.** Any hour of more than one reading is read again if the meter may have been away. Several tries at a test passed without the fix, since the meter was read by bucket in them.

**Test.** `TestEnergyIsCountedOnceIfAMeterLeavesAndReturnsWithinAnHoursOnlyBucket`, seen failing without the fix.

**Cost.** One more read for such an hour.
