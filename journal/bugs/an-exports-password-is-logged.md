# The password in an export's URL was logged

**Found by** the tester of stress, a model.

**How it showed.** While a group was away, each poll got a 200, and the router logged its body.

**Cause.** The URL was looked at only after every group had answered.

**Fix.** It is checked before a job begins.

**Test.** `TestABadURLIsRefusedBeforeAnyGroupIsAsked`.

**Cost.** None.
