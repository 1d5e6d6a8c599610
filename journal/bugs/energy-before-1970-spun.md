# Energy up to a time before 1970 spun for good

**Found by** a tester who followed the others' leads, a model.

**How it showed.** A register's energy by prefix, up to 1 January 1970 in Berlin, never answered, and took a core until the router was restarted. `/v1/total` by month from the last nanosecond made its handler panic.

**Cause.** The search for silent meters read backwards to the range's end, but never below 0. `CutsSteps` added 1 to the greatest time.

**Fix.** A range that has no time from 1970 on is empty for both.

**Test.** `TestEnergyOfARangeOutsideAllTimeIsEmpty`.

**Cost.** None.
