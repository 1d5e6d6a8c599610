# A new meter's energy needed a dead group

**Found by** the tester of the fixes to energy and files, a model. No release had it.

**How it showed.** A healthy group's energy failed while a group that its range had left long ago was dead.

**Cause.** The search for a reading before a new meter's first goes back to the start of time, and any failure there failed the answer.

**Fix.** If a group does not answer for time outside the range, the answer says `estimated`. Rows say so only if they have a leap that an earlier reading could explain.

**Test.** `TestANewMetersEnergyNeedsNoGroupThatItsRangeLeftLongAgo`, seen failing without the fix.

**Cost.** Such an answer still waits about 8 s for the group.
