# A nearly full cold store took no data, and health was ok

**Found by** the tester of the operator's tools (a model).

**How it showed.** The bucket had room for manifests and none for blocks. Status had no problem, and a restore had no points.

**Cause.** Only the upload of a manifest counted for health.

**Fix.** A failed upload of any chore, the mirror's included, is `cold_store_failing` until that chore next runs without one.

**Test.** `TestABucketThatTakesOnlyManifestsIsAProblem`.
