# A stale sector passes for an annex

**Found by** the tester of disks and the bucket, a model.

**It showed** as one late point lost and another doubled on all replicas, after one sector of the leader had got the bytes of an earlier annex.

**Cause.** A page's checksum covers its offset, but not its file. The leader merged the wrong page, and the followers dropped their sound inputs.

**Fix.** A merge of annexes checks each input against the hash in its name. So does each read of an annex, block or run that fits a sector. A seal, a merge of blocks and a handover check their inputs too, so no replica drops a sound file for an output of a stale one. Reads of larger files [were fixed later](stale-sectors-of-a-block-are-read.md).

**Failed attempt.** Checking every file of up to 8 KiB at each read made one bad page cost the sound ones beside it. Four tests of damage showed that. Salvage, and blocks that are read from a restore's source, are left out for the same reason. The check of a seal first ran on lone replicas too, where damage that the seal never read then stopped it for good. The rest needs checksums that name their file.

**Tests.** `TestAnAnnexWithTheBytesOfAnotherIsDamaged`, `TestNoOutputReplacesAFileWithTheBytesOfAnother`, `TestASmallBlockWithTheBytesOfAnotherIsNotRead`.

**Cost.** Each seal, merge and handover reads its inputs a second time, and hashes them. That was not timed.
