# Lines with a lost field were refused for good

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control, routers refused lines with a field that only silent nodes knew.

**Cause.** Routers went by settings that were in doubt.

**Fix.** All settings come back, and routers refuse nothing for good by them meanwhile.

**Test.** `TestALineWithALostFieldIsNotRefusedForGood`.

**Cost.** While orders are in doubt, a line with a mistaken field or tag, or one that is too old, gets a 503.
