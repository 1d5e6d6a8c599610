# An old disk that is exposed late counts as a second bad one

**Found by** a trial, and left as a lead in [in-sync.md](../in-sync.md). The fixer of declared losses, a model, showed it in the simulator. It is not fixed.

**How it showed.** An old disk caught up unnoticed while control was away. A second disk then went back, and control returned and exposed the first. The group was rebuilt from the third store.
Every point was served, but a loss stayed declared until it was accepted.

**Cause.** An exposed disk's replicas are set aside as unsound, even those that have since proved themselves whole.

**Failed attempt.** A replica that had its proof was set aside as sound. That ended the false loss. But a proof assumes that the other disks are sound, so two disks that go back together prove each other.
`TestTwoOldDisksThatOnlyControlHasSeenShowALossWhenControlReturns` then failed: acknowledged points were gone, and nothing was declared.

**Left to try.** A replica could record the boots of the peers that proved it, and control could check that none of those was exposed. That takes new fields in a copy's record and in reports.

**Test.** `TestAnOldDiskThatIsExposedLateAndASecondOneAreNoLoss` is expected to fail.

**Since then.** The cluster still cannot know, but [its answers now say so](../doubts.md), and the tests demand that.
