# A rotten block in a backup deposed one leader after another

**Found by** the tester of the operator's tools, a model.

**How it showed.** With one rotten byte in a backup's hot block, the restored group changed its leader several times a second, refused a few writes, and often hid `cold_damaged`. No point was lost.

**Cause.** A borrowed block seems to be a file of the replica's. So damage that a chore or a read met in it was taken for the disk's, and the leader stepped down to mend a file that it did not have. Only the opening told the two apart.

**Fix.** Chores, reads and backups do so too. A read of that block now fails at once, and names the object.

**Test.** `TestARottenBlockInTheSourceDeposesNoLeader`, which fails without the change to the chores, and without that to reads.
