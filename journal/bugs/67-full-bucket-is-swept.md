# A full bucket was swept of what its newest manifest named

**Found by** the tester of disk faults (a model).

**How it showed.** The bucket filled just before a manifest. A restore then gave 0 of 8,800 points.

**Cause.** The sweep went by the catalog alone, which had moved on.

**Fix.** If the newest manifest is behind the catalog, what it names stays until it expires.

**Test.** `TestAFullBucketKeepsWhatItsLastManifestNames`. Its first form filled the bucket at every third upload, and passed without the fix. It now tries each.
