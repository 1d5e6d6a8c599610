# The console's rate outlasted the writes

**Found by** the tester of the console, a model.

**How it showed.** The header's rate was high 27 s after writes stopped.

**Cause.** It is a mean of up to 30 s.

**Fix.** It says of how long.

**Test.** `TestThePageClaimsNoMoreThanControlKnows` runs in Chromium.

**Cost.** None.
