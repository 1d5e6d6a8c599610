# A delete was done while a drill had its values in the bucket

**Found by** the tester of the operator's tools, a model. A drill with `--drill spring` had made a reading cold. The cluster erased it, the delete was `done`, and the value was in `drills/spring/`.

**Cause.** The proof listed only the group's own folder.

**Fix.** It also lists that folder under each drill, and holds the delete while it has points. The reason names the prefix to remove. A drill's own orders hold it too: one of them can hide the delete's slot from a drill that still runs, which would then upload the values later. Old versions of a removed drill's points are purged.

The cluster does not remove a drill's objects itself, since it cannot tell whether the drill has ended.

**Test.** `TestWhatADrillHasPutIsLeftOverUntilItIsRemoved`.

**Cost.** Two more listings in each group's proof, and three for each drill. Any drill that has uploaded points holds up all deletes until its prefix is removed. A delete that an earlier release called `done` is not proved again, so old prefixes need removing by hand.
