# A leader whose disk answered no reads kept the lead

**Found by** the tester who checked the record of clients' requests (a model).

**How it showed.** Each read of one store's disk took 20 s, while its syncs went on. After a repeat of an old point, its groups refused writes, though two replicas of each were sound.

**Cause.** The repeat was looked up in a run, so the leader's machine hung in that entry. A leader stepped aside only for a slow sync.

**Fix.** It now also does so after 0.7 s in one entry, which is before it would refuse proposals (`dwelling` in `consensus/condition.go`). A member that has been in an entry for 0.2 s is no heir, so an entry that is slow everywhere moves nothing.

**Tests.** `TestALeaderThatHangsInAnEntryHandsOverBeforeItRefusesAny` in `consensus` fails without the fix. `TestAnEntryThatIsSlowOnEveryReplicaMovesNoLead` guards the other side. The tester's script refused none of 250 writes.

**Cost.** Two atomic stores for each entry. A query that hangs on such a disk moves no lead by itself.
