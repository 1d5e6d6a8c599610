# With two replicas, replacing a damaged disk declared a false loss

**Found by** the tester of the proofs, a model.

**How it showed.** One log was damaged, and its disk was replaced before its copies were salvaged. Reads said `lost` for good.

**Cause.** Rebuilding the group declared a loss until each other whole copy had been compared with the survivor.

**Fix.** One of two voters has every committed entry. If it has run on, and the report of the other copy does not contradict it, no loss is declared. Last entries that only the copy has are salvaged, and declared only if that leaves some over.

**Test.** `TestOneOfTwoVotersThatRanOnNeedsNoOtherCopy`, which fails without the fix.

**Cost.** None.
