# A recovery searched the wrong bucket

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover`, imported history was empty and complete, where control had gone back to a former cold URL.

**Cause.** A rebuilt group searches once, in the one bucket that its settings name.

**Fix.** A cluster leaves a note in a bucket that it moves away from. A group that finds that while orders are in doubt waits for the cold URL, which bequests now bring back.

**Test.** `TestARecoveryFindsHistoryOnEitherSideOfAMoveOfTheBucket`.

**Cost.** None.
