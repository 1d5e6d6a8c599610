# The console's search missed meters

**Found by** the tester of the console, a model.

**How it showed.** A search missed cold meters, and cut its list in silence.

**Cause.** It stopped at the first kind of match that it found.

**Fix.** It reads both tiers, and says if there are more.

**Test.** `TestASearchOffersEveryMatchAndOpensNone` runs in Chromium.

**Cost.** A search by part of an id reads the cold tier even if the hot one has a match.
