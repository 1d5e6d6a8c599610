# A restore took the last byte of small disks, and blamed its source for good

**Found by** the tester of the operator's tools, a model.

**How it showed.** The stores downloaded through their reserve. Status said that the source could not be read, and still did after a shorter hot retention had drained the disks.

**Cause.** A download did not ask for room, as the copy of a replica does. Any failure but damage was put down to the source, and was cleared only by a download that succeeded.

**Fix.** A block that does not fit stays borrowed, and status has `disk_full`. A replica that borrows no block has no trouble with its source.

**Test.** `TestARestoreLeavesSmallDisksTheirReserveAndEndsOnceItsBlocksAreCold`, which fails without either part.

**Open.** The open window cannot be borrowed. A disk that cannot hold both its runs and the block that they become stays full until it is enlarged, as status says. The tester's script meets that when its backup is made before most points are sealed.
`test/known/restore-of-an-open-window-stays-full.py` shows it with a disk of 1.8 times the backup. One of 2.4 times drained. At the end of one run of two, status had only `unreachable`. No fix was tried.
