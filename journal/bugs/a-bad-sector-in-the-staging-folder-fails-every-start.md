# A bad sector in the staging folder fails every start

**Found by** the tester of disks and the bucket, a model.

**It showed** as a store that exited at each start, for a folder that held nothing of use.

**Cause.** The error of removing that folder ended the start.

**Fix.** The store leaves an unreadable folder, and stages under a longer name. The cold store does the same for `.uploads`. An unreadable folder `groups` is moved aside as an unreadable log is, once the groups work without it, and the replicas copy their files again.

**Test.** `TestAStoreTakesImportsBesideAStagingFolderThatItCannotRead`, `TestAStoreCopiesAgainWhatItCannotRead`. The cold store does not run on a simulated disk, so its case was run on a damaged ext4 folder and has no Go test.

**Cost.** Whatever the damaged folder holds stays on the disk.
