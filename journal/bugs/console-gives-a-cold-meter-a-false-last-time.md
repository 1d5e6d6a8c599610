# The console gave a cold meter a false last time

**Found by** the tester of the console, a model.

**How it showed.** A cold meter "last reported at 01:00:00".

**Cause.** That was its bucket's start.

**Fix.** It says between which times.

**Test.** `TestASearchOffersEveryMatchAndOpensNone` runs in Chromium.

**Cost.** None.
