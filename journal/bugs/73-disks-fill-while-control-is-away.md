# Disks that filled while control was away never drained

**Found by** the tester of disk faults. With control stopped, the stores wrote to their last byte, and reads and writes still failed 150 s after its return.

**Cause.** A store learned that a disk was full, even its own, only from control's view.

**Fix.** Each node looks at its free space ten times a second, by the rule that control uses. A follower says with each Raft message whether it is full, in a field that only leaders used
and that the last release reads as "no". A leader refuses points by that word and the view together, and counts a silent member as absent.

**Test.** `TestDisksThatFillWhileControlIsAwayDrainWhenItReturns` in `internal/sim/trial`, with all disks small and with only the followers'. Both fail without the fix.

**Cost.** One `statfs` in each 100 ms, and one for each MiB that is copied. A write reads a flag where it used to walk its group's members.
