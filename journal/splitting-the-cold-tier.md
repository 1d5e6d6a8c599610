# Taking backups out of the cold tier

**Problem.** `cold.Tier` served queries, ran a group's chores, made backups and planned restores, in 36 files. `restore` and `check-cold` built a whole
`Tier`, with caches and upload turns, to list a bucket, and so did each backup for its target.

| Option | Result |
|---|---|
| `storage/backup` imports `storage/cold`, which exports what it needs | Not built. About 60 names would have been exported from a package that also has the `Keeper`, and the cold tier's own tests could not have called the check |
| A third package for what both share | Chosen. `storage/objstore` has the names, the cutting of files into objects, reading back, marks and loans. Neither of the other two imports the other |

`backup.Job` has the state of one group's part, and `backup.Archive` that of a restore or a check. The test rig became `cold/coldtest`, which imports neither.

The declarations were first sorted into files inside the one package, where the compiler and the tests could check each step. A throwaway program on `go/types` then
exported and qualified every name that crossed a boundary, and printed each use that pointed the wrong way. Those were all in tests.

**Check.** 48 seeds of the ordinary, moving, sluggish, restful and ruinous trials had the same fingerprints before and after. Crowded seeds were not run.
