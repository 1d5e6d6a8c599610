# After all disks were put back, short answers said complete

**Found by** the review of the last changes (a model).

**How it showed.** Reads gave 2,900 of 5,700 points, complete, while the stores read the later history's manifests and called them a rival's. `bucket_rival` then lasted a day (the second half of bug 15).

**Cause.** A manifest that the log had not made stopped deletion, and nothing else.

**Fix.** From cluster format 2 a manifest names the last entry that stored points, and its site. One of the group's own forgotten history acts as a router's echo, so the loss is declared. `bucket_rival` ends after 8 beats of silence, and deletion waits as before.

**Wrong guess.** The site alone seemed enough to tell a drill. But the simulator's drill has the original's addresses, on a network of its own, as a copy of virtual machines would. So the manifest must also be there at the leader's first look, and go on
from the group's last manifest.

**Failed attempt.** A short history first had to stay silent for 3 beats. The tester of these fixes showed that a change of leader in that wait hid the loss for good, and that reads meanwhile said complete. Without any wait, 10 of 37 of the simulator's drills had a loss declared in the original. So the wait stays,
and the leader meanwhile refuses reads and writes no manifest. After a rollback of under 40 minutes that no router remembers, that costs reads 15 minutes at the defaults.
Then 6 of 100 drills still failed: they had ended by the time that the original's leader looked. A manifest that was written while the leader's process ran is therefore a rival's.
An ordinary seed then showed a group with no points, which writes no manifest, taking a past drill for its own future. Such a group now looks for rivals each beat, and records in its log that it has met one.

The drill scenario then failed: `wattshed up` on a copied folder kept the original's addresses while the original was down, which is just what a rollback looks like. It now gives a copy's nodes new ones.

A second tester showed that a running drill at another site ended the doubt, and that status said all was served during it. Only a manifest from the same site ends it now, and health is failing meanwhile.

**Three holes, found by reading and proved in the simulator** (by the fixer of the cold tier, a model).

| What showed | Cause | Fix | Test |
|---|---|---|---|
| The first read after the rollback gave 12 of 18 points as whole | A new leader served before its first look, which began up to a second later | The read wakes the Keeper, and the router tries again until it has looked | `TestTheFirstReadAfterARollbackOfAllDisksSaysWhatItLacks` |
| A backup named no loss | A look that failed counted as done, and was repeated only after a minute | Only a look that succeeds counts, and it is repeated at once | `TestABackupAfterARollbackOutwaitsManifestsThatCannotBeRead` |
| A second rollback to the same copy hid the loss | Only the history with the highest revision was kept, and that one had been idle | Each history is kept | `TestASecondRollbackHidesNoLossBehindAnIdleHistory` |

Hot reads must not depend on the cold store. So a read waits for 3 s at most, not at all once the store's probe has failed, and not if a manifest has been written since the process started: that leader had looked.
An ordinary change of leader therefore costs nothing. `TestAColdStoreThatHangsOrFailsAtAStartRefusesNoHotRead` holds that. A backup has no such limit, so it fails on a cold store that gives objects but no listings.

**Tests.** `TestAManifestOfAForgottenHistoryHasItsLossDeclared` and `TestADrillsPointsAreNoLossOfTheOriginals`.

**Cost.** One listing when a replica first leads.

**What is left.** Nothing can tell a rollback with no bucket, or of points that no manifest followed: the disks, the bucket and the routers are then the same as if those points had never been sent. Nor can reads while the cold store is away, or takes over 3 s for the first look: it is then a witness that is away.

**A drill at the original's addresses.** One that takes writes and ends while the original is down gets a loss declared in the original. No fix exists: a cluster with that id and those addresses acknowledged points, stopped, and older disks
started. That is a rollback, whatever the operator meant. Inode numbers would tell a copy made with `cp` from its original, but not a copy of a machine. Serving the points would put the drill's data into the original.
`test/known/drill-at-the-same-addresses-is-taken-for-a-rollback.py` shows it.

The simulator's failures had a second cause, which could be mended. A group with no points recorded a rival only once it had seen one. If its leader was restarted in the beat between the drill's first manifest and the next look,
the drill seemed to go on from the group's own history. Such a group now commits an edit each beat, as any other does, and the special case is gone (`TestAGroupWithNoPointsDoesNotTakeADrillThatItNeverSawForItsFuture`). That costs an empty group one entry in 5 minutes.

For the case that is left, the simulator's operator accepts a loss only if each gap shows the echo of a drill's last manifest, and that was written while the original was down. Every point is still owed afterwards.

**A drill that fell silent while it ran** (seed 710514 of the simulator). A drill at the original's addresses shortened its retention until two groups had no data, and a group with none wrote no manifests. After 3 beats the original took it for a history
that had ended, and declared a loss. That wait is only for histories of under 8 beats, so an emptied group now goes on with its manifests for its process's first 11. `TestADrillWhoseDataExpiresAtOnceStillShowsThatItRuns` shows it.
