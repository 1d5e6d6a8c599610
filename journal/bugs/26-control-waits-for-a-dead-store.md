# After a power cut, control waited for good for a dead store

**Found by** the tester of control and clocks, a model.

**How it showed.** Four stores, three of them control members, lost power, and the fourth stayed dead. Control never issued a horizon again, so most points and all recent reads got a 503.
A planned restart without a retired store did the same.

**Cause.** Control that has just started waits for the stores, in case its disks are old. Only stores without the control role counted, and every way out of the wait needed one of those.

**Fix.** Control does not wait for a retired node. If all the stores outside control are silent, it goes by the routers instead: after 10 s if most stores have answered, and after a minute if any has.
Of the nodes that are only routers and not recorded as down, most must have a view that a working control once confirmed, and no node may show a newer view. Otherwise control waits, and its message names the way out, `recover --control`.
Where control has nodes of its own, the rule is as it was.

**Two earlier forms were unsafe.** The first went on by time alone, and the second beside any router. Members that a recovery had given up then resumed the old control, and stopped as forked (`TestLostMembersThatStartBeforeTheirLinkGoOverToTheRecoveredControl`).
A model then compared the second form with the release on real processes. It put the disks of three members back to before a split, and kept the fourth store away for 30 s. The release waited, and took the store's scheme when it came.
The second form answered a read as complete with half of the points, and the store then stopped as forked, with the only copies of the rest. A router with an empty folder was enough, though its view had come from those very disks.
The third form took any one router's word, and a tester had one that had stopped before the split vouch while the other was away.

**Not taken.** Serving the groups while only changes wait is not safe: to place a live point is the very act that contradicts a forgotten scheme. Groups whose members all answer do serve, by pledges, as in the release.

**What it costs.** After a stop of all of control, a cluster that has lost every store outside control needs `recover --control` unless most of its routers come back with their folders.
A report has two more fields, and a router's folder one more file, from cluster format 2. Under format 1 no router counts.

**Seed 101617** of the simulator failed on the release for the same reason: its only store without the control role was lost while control restarted.
So did seed 920085, after the fix: every router there is a control member, and all three restarted before the store was recorded as down. Its replacement has no view to vouch with.
That is byte for byte a rollback of control whose one witness is away, so the wait stands. The trial's operator now does what status says, but only if every node that control waits for is lost for good, and the limit of a minute is unchanged
(`TestControlThatRestartsAsItsLastWitnessIsLostSaysSoAndIsRecovered`).

**Tests.** `TestAfterAPowerCutControlDoesNotWaitForGoodForDeadStores`, with four and six stores, `TestControlOnOldDisksWaitsForTheStoresThatKnowBetter`, with six kinds of false witness, and `TestAnOperatorEndsControlsWaitWhenNoWitnessIsLeft`,
all in the simulator. Each fails without its fix. The last replaces a test which required that a router with a new name end the wait.

**Still open.** Such a cluster refuses writes until an operator acts, which the promises do not allow. `test/known/control-waits-for-its-only-lost-store.py` shows it.
No new fix was written. Going on by time alone was the first unsafe form above, and the cold store can show that disks are old but never that they are new.

## Routers that were put back too

**How it showed.** With most routers' folders put back beside control's disks, control went on from the old state, where the release waited. A store that started late stopped as `forked`.

**Fix.** The cold store is a witness too. A store that leads a group of which the bucket shows a later history says so in its report, and routers then vouch for nothing. Manifests come every few minutes, so that covers any copy of the disks but a very fresh one.

**A router that had lost its view** kept its `witness` file (found by reading, by a model). It took control's old view, and vouched for that after its next start. The file now goes with the view.

**Tests.** `TestControlOnOldDisksWaitsIfOnlyTheColdStoreKnowsBetter`, and a seventh kind of false witness.

**Cost.** One more flag in a report of cluster format 2.

**Not taken.** Undoing the first fix: a power cut with one dead machine, which is far more common, would again stop the cluster until an operator came. Nor does a forked store rejoin by itself. Where it is most of a group,
its replicas would go on with points that the timeline places elsewhere, and it is control that should give way. Only an operator can say which history counts, so the manual has both cures.

**What is left.** The cold store may be down or absent, or no manifest may have followed the copy. Every byte that the running nodes can reach is then what a power cut would have left, so no rule can serve the one and wait in the other. `test/known/control-and-its-router-put-back-go-on-alone.py` shows it.

## A witness that was put back too

The tester of the fixes to recovery, a model, put back four stores of five. The fourth is outside control, so it counted as a witness although the bucket showed later history, and the fifth stopped as `forked`.
While any report says so, control now waits for every silent store outside it. The case with five stores in `TestControlOnOldDisksWaitsIfOnlyTheColdStoreKnowsBetter` fails without that.
It costs a `recover --control` if such a store is lost for good. Where most stores outside control were put back, control may still go on before any has looked at the bucket.
