# The console said that all was served with dead stores

**Found by** the tester of the console, a model.

**How it showed.** "All is served" with two of three stores dead.

**Cause.** Control takes some seconds to call a group down.

**Fix.** No verdict says so.

**Test.** `TestThePageClaimsNoMoreThanControlKnows` runs in Chromium. Its dead node is a router.

**Cost.** None. Control's health is still `degraded` in those first seconds: only the page's words changed.
