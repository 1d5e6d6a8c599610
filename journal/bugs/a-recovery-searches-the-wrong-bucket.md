# A recovery searches the wrong bucket

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover`, imported history was empty and complete. Either control had gone back to a former cold URL, or the operator had not finished copying the bucket.

**Cause.** A rebuilt group searches once, in the one bucket that its settings name. And salvage compared only the cold time that had gone cold since the histories parted, so it overlooked imports.

**Fix.** The search includes the former bucket. A cluster leaves a note in a bucket that it moves away from, and a group that finds that while orders are in doubt waits for the cold URL, which bequests now bring back. Salvage declares any import that a copy has and its rebuilt group lacks.

**Test.** `TestARecoveryFindsHistoryOnEitherSideOfAMoveOfTheBucket`.

**Cost, and what is left.** One more listing in each search. If the former bucket is away during the search, its last imports are declared lost only once a store that had them returns.
