# A delete with a far end left readings that were stamped ahead

**Found by** the tester of the fixes to orders and clocks, a model. No release had it.

**How it showed.** With `--max-future 15m`, `delete --to 2100-01-01` exited 0, and left 20 of 20 readings of a meter with a fast clock.

**Cause.** The fix for deletes up to the present took every end beyond the horizon for the present.

**Fix.** Only a delete with no end stops at the present. Any other reaches its ticket's horizon.

**Test.** `TestADeleteWithAFarEndCoversEveryTimeThatCanHavePoints`.

**Cost.** Such a delete refuses later readings up to that horizon, which lie in the range that it names.
