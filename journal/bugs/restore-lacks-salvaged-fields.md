# A restore from the cold store lacked salvaged fields

**Found by** the tester of the fixes to recovery (a model). The fixes of bugs 12 and 21 caused it between them.

**How it showed.** A restore had none of 100 values from 36 s before the time that it stated.

**Cause.** Whether the bucket has a block's points was judged by counts, and a block that has gained fields has as many as its old copy.

**Fix.** A reclaimed block of time to which salvage has added counts as mirrored only once it has a copy of its own.

**Test.** `TestARestoreFromTheColdStoreTakesOrDeclaresEachPointOfSealedTime`.
