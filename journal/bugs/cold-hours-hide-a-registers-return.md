# Cold hours can hide a register's return

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](return-within-a-cold-bucket-counts-the-register-as-energy.md). It is open.

**How it shows.** A register reads 5 kWh low for over an hour, with one spike meanwhile. Its buckets give the true 0.37 kWh, and their hours 5.36. So the error can be the whole fall, which is more than that fix supposed.

**Cause.** A row of hours keeps only its ends, so the trail lacks the single false readings within it. The step at which it goes wrong has not been traced.

**Test.** `TestAReturnAddsTheSameFromHoursAsFromBuckets`, which is expected to fail. It joins flows as a file does. Of 40,000 random registers with a low spell and one more false reading, 764 were right by bucket and wrong by hour.
Imports into a real cluster did not show it. Whether their files had hours was not checked.
