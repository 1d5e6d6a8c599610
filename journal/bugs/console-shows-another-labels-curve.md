# The console showed another label's curve

**Found by** the tester of the console, a model.

**How it showed.** An unknown label or field showed another's curve.

**Cause.** The default stood in for it.

**Fix.** It is an error.

**Test.** `TestAFeedersFiguresAreTrue` runs in Chromium.

**Cost.** None.
