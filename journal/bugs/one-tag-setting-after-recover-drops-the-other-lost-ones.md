# One tag setting after a recovery drops the other lost ones

**Found by** a tester of the fixes, a model. It is open.

**How it shows.** Control is recovered from a store that missed a change of `--measurements`. The operator sets `--ignore-tags`, and the other stores return. The lost setting is not taken back, and lines of the added measurement get a 422.

**Cause.** By reading: control notes one choice for all three settings of tags and measurements.

**Test.** `test/known/one-tag-setting-after-recover-drops-the-other-lost-ones.py`, which is expected to fail.
