# A backup of a reclaiming group was called whole

**Found by** the tester of the operator's tools, a model. After `recover`, a backup exited 0 while the group was still taking its blocks back. The restore had 0 of 7,700 points, and said complete.

**Cause.** The backup dropped the catalog's stranded copies, and did not wait for the search for lost history.

**Fix.** A group makes no part while its snapshot has stranded copies, or has yet to look for its lost history. It says so, and tries again each second. A restore declares a gap for a part of the release that was made before that search.

**Test.** `TestABackupWaitsForAGroupThatReclaims`.

**Cost.** No backup succeeds while a group reclaims. A part that the release made with stranded copies has no trace of them, so it still restores short.
