# The console's rise was false after an election

**Found by** the tester of the console, a model.

**How it showed.** A threefold rise was 1.0 or 0.2 after an election.

**Cause.** The new leader's first load was taken for the base.

**Fix.** If readings are older than a history of under a day, only a rise that stands out within it is shown.

**Test.** `TestThePageClaimsNoMoreThanControlKnows` runs in Chromium. It holds no election: an old reading makes the history short.

**Cost.** While control's history is under a day, an open page asks for one meter every 30 s. Hiding every rise for a day was rejected, since it would hide a heatwave that began later.
