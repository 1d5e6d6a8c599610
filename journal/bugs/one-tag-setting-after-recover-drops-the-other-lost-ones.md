# One tag setting after a recovery drops the other lost ones

**Found by** a tester of the fixes, a model.

**How it shows.** Control is recovered from a store that missed a change of `--measurements`. The operator sets `--ignore-tags`, and the other stores return. The lost setting is not taken back, and lines of the added measurement get a 422.

**Cause.** Control noted one choice for all three settings of tags and measurements.

**Fix.** Each is a choice of its own. It costs nothing.

**Test.** `TestAnOrderOfOneListOfTagsLeavesTheOthersToABequest`, which fails without the fix.
