# A backlog takes the last byte of every disk

**Found by** the tester of disks and the bucket, a model.

**It showed** as disks that went on filling after the stores had refused a backlog, until the cluster stopped.

**Cause.** Points were admitted by the free space alone. Postings in the log must be written again as files before the log is freed.

**Fix.** A disk counts as full once its free space, less the entries that no checkpoint covers, is down to the reserve.

**A bug in the fix.** The tester of the record of clients' requests found groups that refused points as full, while control saw free bytes and moved nothing. A node that takes its disk for full now reports less than the reserve.

**Test.** `TestABacklogLeavesRoomForItsCheckpoints`, `TestControlHearsOfEveryDiskThatRefusesPoints`.

**Cost.** A store refuses points sooner, by the size of those entries.
