# A rebuilding declared another survivor's unanswered write lost

**Found by** the simulator, with seed 1000000021 at `31b4ce5c`.

**How it showed.** A deposed leader had one entry that no other log got. The third store was lost, and `recover --without` rebuilt the group from the second. Reads then said `lost` for a moment, or for good if the entry's points had got other values.

**Cause.** After a rebuilding, only the copy of a store that was given up could have last entries that were no loss. A survivor's copy could not, though control had just compared it.

**Fix.** Entries that a seamless election replaced were never committed, and a later rebuilding does not change that. Other last entries of a survivor, with no sign of a commit, are salvaged before any loss is declared, if the rebuilding declared none.

**Test.** `TestARebuildingShowsNoLossByAnotherSurvivorsUnansweredWrite`. Its three cases fail without the fix.

**Cost.** None.

## If the election followed a restart

Such an election is not seamless, so the entry's points were still declared if salvage could not add them.

**Fix.** The deposed leader knows what it has answered, as long as it runs. From cluster format 4 its copy records the index from which it answered nothing. Those entries are no loss, unless one has been declared since the rebuilding.
A later leader could have answered a retry of them. But in a group of three that took the survivor, which then has them.

**Test.** The case "after a power cut, with other values since", which fails without the fix.

**What is left.** The deposed leader restarts too, before its copy is made. The last case of the test shows that, and is expected to fail.
Its disk is then the same as if it had answered, and the other two had gone back: `model/answers.pml` fails with `ANSWER_AT_COMMIT`. To stay silent would widen [that silent loss](two-old-disks-drop-a-last-write.md) to rebuilt groups. So the error stays on the safe side, until that bug has a fix.

**Since then.** The cluster still cannot know, but [its answers now say so](../doubts.md), and the tests demand that.
