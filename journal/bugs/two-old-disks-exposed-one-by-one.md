# Two old disks that control exposes one by one

**Found by** `TestTwoOldDisksThatOnlyControlHasSeenShowALossWhenControlReturns`, once other changes had reshuffled its seed. It failed on 5 of seeds 1 to 40, so it had passed by luck. The first guess, that deputies drop a mark, was wrong.

**Cause.** Two disks and the witness go back while control is cut off, and the third member has missed the write. Only control can expose them, and each node asks it again every one or two seconds.
The first was exposed 0.9 s before the second, and its replicas were copied anew in 0.7 s from members that also lacked the write. So the group never lost its majority, no loss was declared, and the write was gone in silence.

**First fix.** A running node that a member of control exposes, and not a peer, starts no replica for 3 s, which outlasts the others' next question. All of seeds 1 to 200 then declare the loss, in all six groups. It costs such a node 3 s of repair.

**That was only a timer.** If the second store stayed cut off from control for longer, the loss was silent as before. A tester who followed the others' leads, a model, then showed that on the real program: 100 points were gone, and health was `ok`.

**Fix.** The timer is gone. While a group has a bad disk, control lists its other disks in the group's record. Each stays there until the mending is over and its node has heard from every observer.
A node reports a disk that had run before it was exposed. It keeps on disk who had not answered, so a restart in between hides nothing. If the listed disks that prove old make a majority with the bad one, control declares a loss that is not proven.

**What that fix got wrong,** as a tester and another fixer found, both models:

- A disk that was lost and replaced before anyone exposed it did not count as bad, so the loss was silent again. It counts now, from the moment that it has left the group's log. Counting it sooner would give one old disk beside a dead store a false loss.
- With a member of control down, a disk stays listed for good. One that went back long after the mending then gave a false loss of all history. The record now has the boot in which each disk was first heard afterwards, and the node says which boots can have been old.
- A replica that was set aside whole counted as a bad disk.
- A power cut just after a late exposure undid it, since control then had the mark of the new boot. A node now also compares the mark before that one.

| Other options, on paper | Why not |
|---|---|
| Declare a loss if any replica was copied since the old disk's start | One old disk beside a move would give a false loss |
| Mend no disk until the other members are checked | One member that is cut off from control would stop repair |
| Let the node judge by its own view | That view went back with the disk, so an earlier mending looks like a new one |
| Declare a loss whenever a listed disk changes | Replacing disks one after another would give false losses |

**Test.** `TestTwoOldDisksShowALossThoughOneReachesControlMuchLater`, also with restarts of the store and of control, and `TestAnOldDiskAfterAnotherWasMendedShowsNoLoss`, with planted bugs. `marks_test.go` and `exposure_test.go` have the later cases too.

**Cost.** Version 6 of the report, and a few more revisions of a group's record for each bad disk. Repair no longer waits 3 s. The loss covers all earlier time, since nothing dates the old disks. Before cluster format 6 there is neither timer nor record.

**Two corners that stayed silent,** which a reviewer found in the code, and the simulator then showed on each seed tried:

- `recover --without` kept one of the two as the only survivor. It passed for whole, so no loss was declared, and no member was bad, so no disk was listed. Once the group had grown, its exposure looked like one old disk.
  A rebuilding now lists the disks of all copies that pass for whole, and they stay listed at least until a majority votes again.
- Control began to replace the first, and went down. The group finished that by itself, and the second was exposed. Control then met two bad members at once in a group that had its majority, and had listed neither.
  It now declares the loss if a bad member that it has not listed has left, and another has run as an old copy. A silent member that is leaving is not listed after such an exposure, or the order of the first reports would decide.

My first form of that rule gave one old disk a false loss, on seed 11000000001. Control had replaced its member before it knew of the new identity, so one node had two bad members. They must now be on different nodes.
Listing the disks whenever a member begins to leave would cover the second too. But one old disk beside a dead store would then give a false loss, though the group goes on only once that store is back.
`TestASurvivorThatProvesOldAfterItsGroupWasRebuiltShowsALoss` and `TestTwoOldDisksShowALossThoughOneIsReplacedAndTheOtherExposedWithoutControl` have planted bugs. The cost is two more revisions of a rebuilt group's record.

**A false loss with one old disk,** on forgetful seed 750000002 at `ff3abfb9`. A retiring store left its groups while it was cut off, and so counted as bad for good. It then returned sound, and exposed the one old disk itself.
Such a disk is now only presumed bad, and ceases to count once its node reports it as checked. Both reports come when one cut heals, in either order. So a loss that rests on a presumed disk waits 10 s for it, and the old disk stays in the group's record meanwhile, where any later leader finds it.
A store that stays silent for longer still gives that loss, since nothing shows it sound. `TestOneOldDiskBesideAMemberThatLeftWhileCutOffShowsNoLoss` has a planted bug. The cost is that reads say nothing of such a loss for 10 s more.

Seed 750000080 then showed another. One store went back twice, the second time while its groups were still mending the first. Its new disk had been listed among those that they were mended from, so one node counted as two. It is no longer listed (`TestADiskThatGoesBackAgainWhileItIsMendedShowsNoLoss`, with a planted bug).
