# A bad sector in the staging folder fails every start

**Found by** the tester of disks and the bucket, a model.

**It showed** as a store that exited at each start, for a folder that held nothing of use.

**Cause.** The error of removing that folder ended the start.

**Fix.** The store leaves an unreadable folder, and stages under a longer name. The folder `groups` and the cold store's `.uploads` are not mended.

**Test.** The tester's script on ext4 holds. There is no Go test yet.

**Cost.** Whatever the damaged folder holds stays on the disk.
