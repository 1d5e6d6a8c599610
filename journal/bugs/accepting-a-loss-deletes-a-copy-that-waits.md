# Accepting a loss deleted a copy whose salvage was only waiting

**Found by** the tester of the last fixes (a model).

**How it showed.** With the cold store down, a group started again from a damaged survivor. Its sound blocks were declared lost. `recover --accept-loss` deleted the copy, and those points never came back.

**Cause.** Such a group takes no closed time until it has searched the cold store, so salvage was put off. Once the loss was accepted, a salvage that had not ended was not tried again, and the copy went.

**Fix.** A salvage that the group has put off goes on after the loss is accepted, and its copy stays until it ends. Refusing the command instead would have left no way out when the cold store is gone for good.

**Test.** `TestAcceptingALossKeepsACopyWhoseSalvageOnlyWaits`.

**Cost.** The copy takes its room for as long as the cold store is down. Reads count as complete meanwhile, as the operator asked, and gain points later.

**What is left.** On real processes the points came back within seconds of the cold store, or after about 45 s. The tester's script gives up at 40 s, so it still fails in some runs. With 95 s it held in 6 of 6. I did not find what that wait is for.
The promises set no time for it. By the code, a chore of the cold tier that has failed rests for up to a minute (`retry` in `cold/ages.go`), which would explain it. That was not confirmed.

Those points are now [served while the cold store is down](salvage-leaves-closed-points-in-their-copy.md).

`recover --accept-loss` called such a copy "released". It now says that the copy goes once its group has all that it can take.

## Any other wait

**Found by** the tester of that fix (a model).

**How it showed.** Salvage had stopped for want of disk room. `recover --accept-loss` deleted the copy, with 1.8 of its 2 million sound points.

**Cause.** Only one error counted as a wait.

**Fix.** Every failure does, but damage to the copy itself. A leader also refuses salvage as soon as it knows of a full disk, as it does writes. It had waited for control to say so.

**Test.** `TestAcceptingALossKeepsACopyWhosePointsWaitForRoom`, and `TestAFullDiskTakesNoSalvagedPointThoughControlHasNotHeardOfIt` for the leader's earlier refusal.

**Cost.** The command frees no disk that a waiting copy fills. The disk has to grow, or the group to move.

**A regression**, found by the tester of that fix (a model). How far a salvage has come is only in memory. After a restart on a full disk, a copy that had been salvaged to its end waited for room that only its own removal could give.
A leader with no room now compares the points without logging them, and refuses only if it lacks one (`compareOnly`). `TestACopyThatHasBeenSalvagedLeavesAFullDiskAfterARestart`.
