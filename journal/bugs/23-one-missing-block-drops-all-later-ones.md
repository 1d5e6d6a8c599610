# One missing block made a restore drop all later ones

**Found by** the tester of the operator's tools, a model. With the oldest copy of a block gone from the bucket, 0 of the 7,000 points in the later blocks were restored, and answers were complete.

**Cause.** The plan could express a missing copy only by cutting the group's sealed time back to it. In a backup it refused altogether.

**Fix.** An origin lists the objects to do without, and the new cluster starts with a gap for the time of each. The same holds for a backup's blocks and tail. A damaged manifest costs its group what no earlier one names, in place of the whole restore.

**Test.** `TestAMissingBlockCostsOnlyItsOwnPointsAndReadsSaySo`, `TestADamagedManifestCostsOnlyWhatNoOtherNames`.

**Cost.** As with any gap, health is failing and that group's later time stays hot until an operator accepts the loss. The tester's script waited for health ok, which a declared loss rightly prevents.
