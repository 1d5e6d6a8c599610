# Leads on disks

The tester of disk faults listed these from reading. None was shown on real processes.

| Lead | Outcome |
|---|---|
| No free descriptor in the log's `SyncDir` ends the process, and the scrub takes it for damage | Fixed: the log waits, and the scrub passes on. No test |
| A lack of inodes never makes a disk full | Fixed: under 4,096 free inodes, each counts for 64 KiB. `TestADiskThatRunsOutOfInodesCountsAsFull` |
| A quota never makes a disk full | Not fixed for a user's quota, which `statfs` does not show. By the code, such a store becomes `log_stuck`. It could not be tried, since the test machine's kernel has no user quotas |
| An unreadable sector in the log of a copy fails every salvage | Fixed with the start's reading of the log, which salvage shares. No test of its own |
| An unreadable record of a copy lets the log reuse segments that the copy links | Fixed: such a folder also stops the reuse. No test |
| With `--replicas 1`, a read error in a run reopens the replica without end | It still reopens, on purpose: going on after an error that may pass would let a replay change values. The file now counts as damaged, so if the error lasts the replica stands aside and is salvaged. No test of that |
| An unreadable folder of a group keeps its replica closed, and keeps the shared log | Open. The replica cannot be set aside without listing the folder. The other two serve, and the store stops taking entries before its disk is used up. Replace the disk. `test/known/unreadable-folder-is-never-mended.py` has since shown the closed replica on real processes. A build that renames such a folder before it fetches files, and starts an empty one, passed that script. It was not kept: an error that passes, on a lone replica or on all at once, would leave the last copy in a folder that salvage never reads |
| With five replicas, a paused leader may not be replaced while one member is down | Not so in 12 simulated runs: no write was refused, and the longest waited 1.5 s |
