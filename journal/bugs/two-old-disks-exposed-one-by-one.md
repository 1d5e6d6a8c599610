# Two old disks that control exposes one by one

**Found by** `TestTwoOldDisksThatOnlyControlHasSeenShowALossWhenControlReturns`, once other changes had reshuffled its seed. It failed on 5 of seeds 1 to 40, so it had passed by luck. The first guess, that deputies drop a mark, was wrong.

**Cause.** Two disks and the witness go back while control is cut off, and the third member has missed the write. Only control can expose them, and each node asks it again every one or two seconds.
The first was exposed 0.9 s before the second, and its replicas were copied anew in 0.7 s from members that also lacked the write. So the group never lost its majority, no loss was declared, and the write was gone in silence.

**Fix.** A running node that a member of control exposes, and not a peer, starts no replica for 3 s, which outlasts the others' next question. All of seeds 1 to 200 then declare the loss, in all six groups. It costs such a node 3 s of repair.

**Still open.** A timer only narrows the race. If the second store stays cut off from control for longer, the loss is silent as before: `TestTwoOldDisksShowALossThoughOneReachesControlMuchLater` is expected to fail, and the README lists it.
To close it, control could declare an unproven loss when it exposes a disk from whose group a replica has been copied since that disk's start. That was not tried.
