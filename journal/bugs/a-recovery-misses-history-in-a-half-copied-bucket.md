# A recovery missed history while the bucket was half copied

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover`, imported history was empty and complete, where the operator had not finished copying the bucket.

**Cause.** A rebuilt group searched only the new bucket. And salvage compared only the time that had gone cold since the histories parted, so it overlooked imports.

**Fix.** The search includes the former bucket. Salvage declares any import that a copy has and its rebuilt group lacks.

**Test.** `TestARecoveryFindsHistoryOnEitherSideOfAMoveOfTheBucket`.

**Cost.** One more listing in each search. If the former bucket is away during the search, its last imports are declared lost only once a store that had them returns.
