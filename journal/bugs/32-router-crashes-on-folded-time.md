# One old line crashed a router while a control clock was far behind

**Found by** the tester of control and clocks, a model.

**Cause.** Ages follow a slow clock at once, so a point in folded time was no longer too old. It has no partition in the view, and the router used nil.

**Fix.** A router takes all of folded time for too old. Time is folded only after it has outlived the hot retention, so that is true by any clock.

**Test.** `TestAPointInFoldedTimeIsTooOldWhateverItsAge`, which panics without the fix.

**Cost.** One more comparison for each 256 points.
