# Ranges left a group that had just been rebuilt

**Found by** `two-clusters-stay-after-recover-and-the-cut-heals.py`, which failed once in CI, and then in 2 of 10 runs on a busy machine.

**How it showed.** A moment after `recover`, control moved two ranges because "group 3 lost its majority". When the cut healed, the other side stopped as `forked`, since it had passed that scheme's time. The loss that the recovery had declared then stayed open. No answer was wrong.

**Cause.** All groups were rebuilt at once, and one reported its leader first. The others had counted as lost since long before, so their ranges left for it at once.

**Fix.** A rebuilding starts a group's 3 s anew. The unchanged script then held in 14 of 14 runs on the same busy machine.

**Test.** `TestNoRangeLeavesAGroupThatHasJustBeenRebuilt`.
