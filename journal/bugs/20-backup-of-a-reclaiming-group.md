# A backup of a reclaiming group was called whole

**Found by** the tester of the operator's tools, a model. After `recover`, a backup exited 0 while the group was still taking its blocks back. The restore had 0 of 7,700 points, and said complete.

**Cause.** The backup dropped the catalog's stranded copies, and did not wait for the search for lost history.

**Fix.** A group makes no part while its snapshot has stranded copies, or has yet to look for its lost history. It says so, and tries again each second. A part that the release made has no trace of stranded copies. So a restore declares a gap for any of its hot time from before a rebuilding, or for all its time if it was made before the search, and `check-cold` fails on it.

**Test.** `TestABackupWaitsForAGroupThatReclaims`, `TestAnOldBackupOfAGroupThatMayHaveBeenReclaimingIsCalledShort`.

**Cost.** No backup succeeds while a group reclaims. A backup that the release made within a hot retention of `recover` is called short even if it is whole.

**Open: that whole backup.** The tester of the operator's tools, a model, showed the cost on real processes: every point is served, and reads say `lost`. The release cleared the stranded copies and `mirrored` from its manifest, so a whole one and a short one differ only in their blocks.
Declaring only the times with no block was considered. The time before the first block is always such a time, as is each pause of the meters, so a read of everything would still say `lost`. The time since the rebuilding proves nothing, since reclaiming waits for the cold store. Nothing was changed.
`test/known/whole-old-backup-after-a-rebuild-is-called-short.py` is expected to fail.

A later fixer read that release again for a trace of the search, since a group that resumed no history has no stranded copies. There is none: a resumed catalog takes the lost one's lineage, and goes on at the next revision as after any election.
So take a survivor that was behind, and whose later blocks are still stranded. Its backup is the same as that of a whole survivor whose meters paused at that moment. No rule can declare the first and not the second.
