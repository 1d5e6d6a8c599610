# A stalled log dropped the records of admins' actions

**Found by** the developers, models, who had described it in the manual.

**How it showed.** By the code: once 4,096 lines waited for a stalled log, all later ones were dropped.

**Cause.** Actions shared that bound with every other line.

**Fix.** Their lines may wait beyond it, up to 16,384 in all. A node refuses an editor's action once 8,192 wait, and an admin's at 12,288. So an editor cannot shut out a revocation.

**Test.** `TestAStalledLogLacksNoActionThatWasTaken`.

**Cost.** Such a node gives a 503 to admins after thousands of actions. Lines that still wait when it is killed are lost, as before: refusing at the first stall would let one hung disk block a recovery.
