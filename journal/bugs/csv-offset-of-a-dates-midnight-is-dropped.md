# A date's own offset was ignored

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** The offset of a date's midnight was dropped.

**Cause.** It went with the midnight.

**Fix.** It must be that of `--tz`. Joining it to the time would be wrong on the days when the clocks change.

**Test.** `TestAnOffsetBesideTheTimeIsCheckedInAnySpelling` fails without it.

**Cost.** None.
