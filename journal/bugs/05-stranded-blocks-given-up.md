# A rebuilt group gave up mirrored blocks that overlapped its own

**Found by** the review of the last changes, and the tester of the operator's tools (models).

**How it showed.** A stale survivor served 5,100 of the 11,000 points that the bucket had. One late point, or a cold store that was away for 5 s, cost whole blocks too.

**Cause.** The catalog dropped a stranded copy as soon as any block overlapped it, and merges spanned the holes between reclaimed blocks. A copy was also dropped when one listing lacked it, and after a hot retention.

**Fix.** From cluster format 2 a stranded copy goes only when it is a live block, or has been absorbed: the leader reads it and adds the points that the group lacks, as salvage does. A clash or a damaged copy is declared first.
Its time does not go cold, and no merge spans it. Reading the code showed two more holes. A reclaimed block that every replica dropped in a restart was never fetched again, and neither could a merge of it be made again.

The tester of this fix found that under format 1 a copy that the bucket lacked then stayed stranded, and failed reads for good. It is declared and let go there too.

**Not taken.** Building the union of the copy and the group's blocks is quicker. But a restart of all replicas can drop that file, and then nothing holds its points. Added layers are in the log.

**Tests.** `TestAStaleSurvivorTakesBackAllThatTheBucketHasAndNoReadHidesTheWait`, the three in `hot/reclaim_test.go` and those in `cold/stranded_test.go`. One of those replaces a test that required a copy to be given up after an hour.

**Cost.** Absorbing goes at salvage's pace, and the group's mirror waits meanwhile. While a node of format 1 remains, the old rule holds.
