# One group kept the whole shared log until the disks were full

**Found by** the tester of replication and disks, in three ways: one broken link between stores, a lost majority in another group, and one store down beside an idle group.
The log grew by all that was written, and then every write was refused.

**Cause.** The log is released from its start. An entry that is not known to be committed is never covered by a checkpoint, and an idle leader keeps its last entries
for an absent follower without end. Either kept every later segment.

**Fix.** Such entries are carried forward (`consensus/carry.go`): once they are two segments old, and that frees 16 times their size, the replica writes them again at the log's end.
A start already replays a later entry in place of an earlier one, so the format is unchanged. On a full disk twice their size is enough, and a leader keeps nothing for a silent follower.

I chose that over dropping the entries, since an uncommitted tail may be the last copy of an acknowledged write.

**Test.** `TestOneGroupCannotFillTheSharedLog` in `internal/sim/trial` fails in both of its cases with carrying turned off. Its first form passed on the faulty code:
the cut has to fall just after a write, before the followers learn of its commit.

**Cost.** At most a sixteenth more is written to the log, and only where a quiet group is the oldest holder.

**What the fix left.** A model that read it doubted its limit of 64 MB, which was for all groups together. A leader may have 16 MB proposed and not committed, so four such groups stopped all carrying. So did one idle leader that kept
over 64 MB for a dead follower. The limit is now for each replica, and each one's write is awaited before the next. A leader with more than that forgets what its checkpoint covers, at the moment when it would have carried it, and the follower
copies the checkpoint. Both were shown in the simulator only: `TestManyGroupsThatHangWithAllTheyMayProposeAreCarried` and `TestALeaderGivesUpALongLogThatItKeepsForADeadFollowerSoonerThanCarryIt` in `consensus` fail with the old limit.
