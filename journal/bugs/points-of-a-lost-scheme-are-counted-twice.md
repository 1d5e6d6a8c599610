# Points of a lost scheme are counted twice

**Found by** the tester of the operator's tools, a model.

**How it showed.** A recovery of control lost a move. Points that were sent again or salvaged were then read twice.

**Cause.** A rebuilt group took its copies back from the bucket with no look at the timeline, which now gave those points to other groups.

**Fix.** Absorbing places each point afresh, and declares the time of those that belong elsewhere. Once control has been rebuilt, a block is read through before it comes back whole, and is absorbed if any point is misplaced.

**Test.** `TestPointsOfALostSchemeComeBackOnlyWhereTheTimelinePutsThem`.

**Cost, and what is left.** Each replica reads such a block once more. Misplaced points are not passed to their owners, since two groups that absorb would wait for each other. Their loss is declared in the owner too, by the timeline in the manifest (`TestColdPointsOfALostSchemeAreDeclaredAndCountOnceAfterAnImport`). Cold segments keep such rows, which may be the only copy, until that loss is accepted. They are then rewritten without them, and reads that would meet them get a 503 meanwhile. A first version let those through, and a prompt import then counted twice. A second gave up if that import had backdated a scheme. Points that are doubled already stay so.
