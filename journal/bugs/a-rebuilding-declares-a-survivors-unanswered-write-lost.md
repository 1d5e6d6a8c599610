# A rebuilding declared another survivor's unanswered write lost

**Found by** the simulator, with seed 1000000021 at `31b4ce5c`.

**How it showed.** A deposed leader had one entry that no other log got. The third store was lost, and `recover --without` rebuilt the group from the second. Reads then said `lost` for a moment, or for good if the entry's points had got other values.

**Cause.** After a rebuilding, only the copy of a store that was given up could have last entries that were no loss. A survivor's copy could not, though control had just compared it.

**Fix.** Entries that a seamless election replaced were never committed, and a later rebuilding does not change that. Other last entries of a survivor, with no sign of a commit, are salvaged before any loss is declared, if the rebuilding declared none.

**Test.** `TestARebuildingShowsNoLossByAnotherSurvivorsUnansweredWrite`. Its three cases fail without the fix.

**Cost.** None.

**What is left.** If the election followed a restart, and salvage cannot add the entry's points, they are still declared. The copy cannot show that the write was never acknowledged.
