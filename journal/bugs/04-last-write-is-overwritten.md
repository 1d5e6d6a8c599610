# A returning store let Raft overwrite the only copy of the last write

**Found by** the tester of replication and disks, and the review of the last changes (models).

**How it showed.** Two stores acknowledged a write, and were killed. One came back on an older disk, and went on with the third. The other then returned whole, followed their leader, and the write was gone for good.

**Cause.** A replica saves a commit index only with its next entry, and compared histories only up to that index. The write looked like a tail that never had a majority.

**Fix.** The two cannot be told apart, so every tail is kept. Before a follower lets a leader replace entries, it saves them in a copy (`tail.go`), and salvage offers their points. That is sound for a tail that was never
committed too, since its writes were answered `unavailable`. The tail of a copy that is set aside, or of a replica that is dismissed, is treated alike. A tail is declared only if a gap shows that the group has lost its history, or the group was rebuilt.

Syncing the commit index before the answer was rejected: it slows every write, and does not help a follower. So was standing aside for every tail, which would cost a vote after each crash of a leader.

**Test.** `TestTheOnlyCopyOfALastWriteIsNotOverwritten`, with the loss declared, unseen, and unseen until its time is sealed.

**What the first fix missed.** The tester of this fix (a model) found three faults in it.

- A tail was replayed on an empty engine. A line that had been refused as `conflict` was stored there, and hid a later, acknowledged one. A tail now links the replica's files like any copy, and is replayed exactly once a loss is known.
  Any replay that lacks something offers its conflicts too, for the group to judge. `TestARefusedLineOfALastWriteHidesNoAcknowledgedOne`.
- A tail that was salvaged before any router called left no trace, so a later echo declared it lost for good. Control now notes it as settled. A second tester showed that one refused line in the tail prevented that, so a tail with a leftover is replayed exactly too. `TestAnEchoOfALastWriteThatHasBeenSalvagedDeclaresNothing`.
- Any gap of the group made an ordinary tail declare one of its own, and kept it. Only a gap of its own history does now. `TestAnOrdinaryTailDeclaresNothingBesideAnEarlierLoss`.

Settling tails caused a regression, which another tester found. A settled entry stood for all earlier ones of its leadership, so after an ordinary failover a later rollback went undeclared.
A settlement now names where the tail began. `TestAnOrdinaryTailExcusesNoEchoOfAnEarlierEntry`.

**Cost.** A former leader follows about one heartbeat later. A line that was answered `unavailable` can be stored when that store returns, however late. It needs cluster format 2.

**What is left.** With no other sign of a loss, a point of a tail that is cold by then, or that clashes with a stored one, is taken for one that was never acknowledged. Declaring it would turn ordinary crashes into losses.
`test/known/last-write-is-lost-unseen-once-its-time-is-cold.py` shows it.
