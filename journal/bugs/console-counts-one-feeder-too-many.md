# The console counted one feeder too many

**Found by** the tester of the console, a model.

**How it showed.** 10 feeders were "11".

**Cause.** Meters with no feeder counted as one.

**Fix.** They are told of apart.

**Test.** `TestAFeedersFiguresAreTrue` runs in Chromium.

**Cost.** None.
