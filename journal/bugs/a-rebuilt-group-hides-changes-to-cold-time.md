# A rebuilt group hides changes to cold time

**Found by** the tester of the operator's tools, a model. Another, who followed that lead, found the missing import.

**How it showed.** After `recover`, the feed skipped late readings that had gone cold. And while the cold store was away, a read of an imported day was empty and complete.

**Cause.** The group dropped the lost annexes whose rows were cold, and left no notice. And any known loss let it answer before it had searched the bucket, though a loss begins only at the oldest hot time.

**Fix.** Taking a lost history back adds a notice for each such annex, from cluster format 4. Until the search has ended, a read that begins before every known loss gets a 503.

**Test.** `TestTheFeedTellsOfLatePointsThatARebuiltGroupGotBackCold`, `TestARebuiltGroupVouchesForNoColdTimeUntilItHasSearchedTheBucket`.

**Cost, and what is left.** Such reads wait for the cold store. The notice covers all the group's meters.
