# Holes before a change of leader left a false loss

**Found by** `TestDamageNearTheEndOfEveryLogCostsNoPointThatAnotherHolds` on slow disks. It was then made to write under one leader.

**How it showed.** Each of a group's logs had lost another write, and the lead had moved since. Every point was served again, but reads said `lost` until an operator accepted that.

**Cause.** A hole could hide the replacement of earlier entries, so a copy counted only if its log had one term from the hole to its end. One term across the hole proves as much.

**Fix.** A copy now needs only that. It tells control where that leadership ends, so that its later entries are not taken to fill another's hole.

**Test.** `TestAHoleInEveryLogAndAChangeOfLeaderAreNoLoss`.

**Holes in different leaderships.** A report names only one, so control now leaves those to salvage. A copy whose hole stays open declares its own loss. `TestHolesInThreeLeadershipsAreNoLoss` covers holes that are filled.

**What is left.** [A hole within which the lead moved](holes-that-hide-a-change-of-leader-leave-a-false-loss.md) needed more.

**Cost.** None. A copy that an earlier release set aside keeps its old judgement.
