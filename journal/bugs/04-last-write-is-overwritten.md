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

## A last write that cannot be served

**How it showed.** The first fix dropped a point of a tail that was cold by then, or that clashed with a stored one, and reads stayed complete. The fixer (a model) had left that open, since declaring it would have turned every crash of a leader into a possible loss.

**Cause.** All tails were treated as equally doubtful. But a member can forget only while it is stopped, and after most crashes the others have gone on running.

**Fix.** A leadership is **seamless** if all who elected it had followed a leader of its lineage since they started. Votes already carried that, and two bits of the leadership's id now record it. What a seamless leadership replaces was never committed.
Any other tail may have been acknowledged. What salvage leaves of it, after an exact replay, is declared with just its own times, and the copy stays until the loss is accepted.

Two things followed. Time stays hot for 15 s after a leadership that is not seamless, and while a store repeats an offer, or a tail would race with the cold tier after a long outage. And a gap that lies wholly in cold time no longer keeps later time hot.

**Tests.** `TestALastWriteThatCannotBeServedIsDeclaredAndKept`, for cold time and for a clash. `TestATailIsSalvagedAfterAnOutageThatOutlastsTheHotRetention`, and `TestTheTailOfALeaderThatCrashedAloneIsNoLossHoweverLateItReturns`.

**Cost.** If a majority stops together, and a store with a tail stays away for the hot retention, a few seconds are declared though perhaps nothing was acknowledged. The same goes for a clash. That cannot be avoided: the disks are then bit for bit as after the rollback,
and only a second round of syncs in every write could tell them apart. The simulator, whose hot retention is seconds, met it in 5 of 150 ordinary seeds. Its operator now accepts a span only if both ends are the times of points that were sent, and every acknowledged point still has to be read.

**A wrong guess.** I first declared the entries past a hole too. But a hole can hide the start of a leadership, so one bad sector looked like a loss. Those entries are offered only once a loss is known.

**Not built.** Keeping that time hot until the store returns would fill the disks. The routers could vouch that they had no acknowledgment, but not after a power cut, which is the usual case.

## Which leadership can vouch

**Found by** the tester of that fix (a model), by reading.

**Cause.** A tail was excused if the first leadership after the parting was seamless. But that one may have been elected before the tail was written, and have committed nothing, with the real break after it.
It may also have come after an earlier leader had already written over the tail.

**Fix.** The leadership that made the first entry in the tail's place has to be seamless, and of a later term than all of the tail. Asking that of every later leadership too would have put old tails in doubt for no reason.

**Test.** `TestOnlyALaterSeamlessReignDisownsATail`, on lineages alone. I tried three ways to stage the earlier leader in the simulator. Each time another guard saw the break first: a term that recurred, or a peer's mark of the disk.

**Cost.** The tail of a leader that was elected and lost again before it committed anything is in doubt.

**During an upgrade.** The same tester saw one crash end in a declared loss. The previous release records nothing of its voters, so its leaderships look like those after a rollback, and the doubt is right. That run had a clash, which no longer counts. The manual says so for cold time.

## A clash is no longer declared by itself

**Found by** another fixer (a model), when the fault run failed once: two spans of 2 ms stayed declared after ordinary faults. Its logs were gone. The run races rival values, and its faults are too short for a tail to go cold, so we inferred a clash.

**Cause.** A majority is killed, a write gets no answer, and another value is then stored for one of its points. That needs no rollback, yet it left a loss for an operator to accept.

**Fix.** That half of the earlier fix is undone. A tail that leaves only clashes over is dropped, unless a gap, a rebuilding or an echo shows that it was committed. It is not settled, so a later echo still declares it.
`TestAnUnansweredWriteThatClashesIsNoLossAfterAPowerCut` fails without this. It replaces the case of a clash in `TestALastWriteThatCannotBeServedIsDeclaredAndKept`, which asked for the opposite of the same disks.

The fault run then passed 24 times of 24. A build that logged what salvage left over showed 13 points in those runs, all clashes.

Cold time is still declared, since there a point may be missing altogether.

## An acknowledgment that one rollback could hide

**How it showed.** After an unseen rollback of one disk, with the router restarted too, an acknowledged value gave way to a later one for the same point, and nothing was declared.

**Cause.** A write was answered while the only disk that would survive did not know that it was committed. We had thought that this takes a second round of syncs in every write. It does so only if a voter lacks the entry.

**Fix.** A write is answered once its entry is **anchored** (`anchor.go`): every voter has it, or a majority has a later entry, which brought them the commit index. In the first case no single rollback can elect a leader that lacks it. In the second,
the holder that returns sees that a committed entry is gone, and stands aside. If no write follows, the leader proposes an empty entry: at its next tick, or at once if the last one needed that.

**Test.** `TestAnAcknowledgedWriteThatClashesAfterARollbackIsDeclaredAndKept`. The earlier tests of a last write no longer reach a tail by themselves, so each now also runs with two disks put back.

**Cost.** A write waits for the slower follower, for 0.1 s at most. While a voter is away it takes two rounds, which together need as many messages as one of three voters. A leader that steps down answers those that wait as unknown, and the router repeats them.

**Failed attempts.** Anchoring every entry had writes refused on disks with syncs of 0.7 s (`TestGroupsServeOnSlowDisks`). So one that took over half a second to commit is answered at once.
Writing the commit index without a sync was dropped on paper: it does not outlast a power cut, and a follower hears of it only after the answer.

**What is left.** Those slow disks, and a rollback of all the other voters to just before the same write. No protocol that goes on with a majority can close the second. It must acknowledge without the third disk, which may have logged the entry and no more.
If the majority is then put back, every disk is as it would be had they died before logging it.
On slow disks it is a choice between two promises: a second round makes up to five syncs of a write, which at 0.8 s each miss its 4 s. A later limit than half a second would only move the edge. `test/known/last-write-gives-way-after-an-unseen-rollback.py` shows it.

## Leads on the kept tails

These came from reading, by the testers of the first fix (models).

| Lead | Finding |
|---|---|
| Tails pin the log while control is away | Real. One that a seamless leadership replaced no longer waits for control: `TestTheTailOfALeaderThatCrashedAloneNeedsNothingOfControl`. Any other still does, and holds only the files of its own moment |
| Ordinary tails push real entries out of the 32 that are settled | Real, and gone with the same change. No router can echo an entry that was never committed |
| A full disk cannot keep a tail | Real. The replica followed no leader, so its group failed reads at the next fault. A full disk now skips a tail that was never committed: `TestAFormerLeaderWithNoRoomForItsTailStillConfirmsReads`. For any other it waits for room |
| A tail that takes two batches | Real. If the group put off the first and then sealed its time, a conflicting value in the second took the place of the right one. Conflicts now wait for the next attempt: `TestALaterValueOfATailDoesNotOvertakeOneThatIsPutOff` |
| The log's folder is a file system of its own | Real. Its segments could not be linked, so the replica never followed a new leader. A tail has its own entries, and now does without them: `TestAFormerLeaderWhoseLogIsOnAnotherFileSystemKeepsItsTail` |

## The simulator's operator

It accepted any span whose ends were times of sent points, so a false loss after a single crash would have passed. It now also needs a member that has not got rid of its tail since an unsafe election.
The test judges that from processes and reports, and not from the lineage (`doubts_test.go`): an election is safe if only the former leader is missing, and all the others have kept up with it and run ever since.
"Most of the group stopped together" was too narrow a rule, in the manual too. A leader that is cut off while one follower restarts leaves the same doubt.

## A write that its own leader gave up on

**Found by** the tester of the last check (a model).

**How it showed.** Two stores were killed, a write got no answer, and the third was killed and stayed away until that time was cold. A loss was declared.

**Cause.** The leader had stepped down, and knew that it had answered nothing above its commit index. Its disk did not say so.

**Tried, and undone.** A leader that stepped down with open entries noted that, and its tail was then not in doubt, since only a leader answers its own entries. But a router repeats the same points, and the next leader acknowledges them.
The tester of that fix, a model, rolled the other two disks back, and the tail was deleted as the last copy, in silence. That is worse than a false declaration. `TestAWriteThatItsLeaderGaveUpOnMayStillBeTheLastCopy` fails with the note.

**An old disk brought back a tail that had been salvaged**, and by then it was cold (seed 2000840012 of the simulator). One that control has settled is no longer in doubt: `TestATailThatAnOldDiskBringsBackAfterItsSalvageIsNoLoss`.

**What is left.** Any other tail that returns once it is cold. The disks are then those of a rollback, so either this is declared or that drops a last copy in silence. We chose to declare.
`test/known/unanswered-write-that-goes-cold-is-declared-lost.py` shows it.
