# A stale sector passes for an annex

**Found by** the tester of disks and the bucket, a model.

**It showed** as one late point lost and another doubled on all replicas, after one sector of the leader had got the bytes of an earlier annex.

**Cause.** A page's checksum covers its offset, but not its file. The leader merged the wrong page, and the followers dropped their sound inputs.

**Fix.** A merge of annexes checks each input against the hash in its name. So does each read of an annex that fits a sector. A seal, a merge of blocks and a handover check their inputs too, so no replica drops a sound file for an output of a stale one. Reads and comparisons of blocks, runs and larger annexes still rely on their pages' checksums and the scrub.

**Failed attempt.** Checking every file of up to 8 KiB at each read made one bad page cost the sound ones beside it. Four tests of damage showed that, and two more failed when only blocks and runs of one sector were checked so. The check of a seal first ran on lone replicas too, where damage that the seal never read then stopped it for good. The rest needs checksums that name their file.

**Tests.** `TestAnAnnexWithTheBytesOfAnotherIsDamaged`, `TestNoOutputReplacesAFileWithTheBytesOfAnother`.

**Cost.** Each seal, merge and handover reads its inputs a second time, and hashes them. That was not timed.
