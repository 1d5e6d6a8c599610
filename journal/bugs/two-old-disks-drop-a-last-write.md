# Two old disks drop a last write in silence

**Found by** the tester of the proofs, a model. It is not fixed.

**How it showed.** All nodes lost power just after a write, and two stores came back on disks from before it. The third stalled for 1.5 s as it started. A second value was acknowledged and stood, and no loss was declared.

**Cause.** A write is answered before any disk knows that it is committed. So the third store's entry looks like one that was never answered, and a clash with such an entry is no loss.

**The model.** `model/answers.pml` shows what would do: answer only once every in-sync member has synced the commit index. The leader's own sync is not enough, and declaring every replaced entry gives false losses.

**Failed attempts.** The leader held each answer until a later entry was committed, and logged an empty one if none followed.

| Attempt | Outcome |
|---|---|
| Always hold | The tester's script declared the loss or kept the write in 12 tries of 12. But with syncs of 0.6 s and a dead store, a third of all points were refused, where none are today. `TestSlowSyncsAndADeadStoreRefuseNoWrite` and two other fault tests failed |
| Hold for 0.2 s at most | Beside a backlog on a slow disk, the median wait of live points passed its limit |
| Also never hold an answer that has taken that long, or behind a choked link | `TestALeaderGivesWayWhenItsLinkHoldsBackSendersThatWait` still failed on 8 seeds of 8: with 35 ms on the leader's links, senders fell 1.7 s behind, against a limit of 1 s |

With either limit, the two trials in `tails_test.go` that declare a last write passed without the extra write that tells the stores of the commit. A limit leaves the bug open on slow disks.

**Cost of the last attempt.** Two pairs of runs with a million meters, on four cores of a shared machine: 191 and 142 thousand points a CPU-second before, and 154 and 128 after. The p99 wait rose by 15 ms.

**The commit index by itself.** A later fixer tried the cheapest form: each member syncs a new commit index at once, and the leader holds an answer only for its own sync. That is still too weak to be a fix.
The tests of slow links and of a backlog passed. But `TestSlowSyncsAndADeadStoreRefuseNoWrite` had 8,000 of 8,064 points `unavailable`.

**Why any fix needs two syncs in a row.** One disk is the first to have a write. A power cut just then is an ordinary fault, and must declare no loss.
So that disk can show a later rollback of the others only if it syncs again, after another has the write and before the answer. On slow disks that doubles the wait, and breaks the promise that one failed node refuses no write.

**What remains possible.** A hold with a time limit would end the bug on fast disks only, for about a sixth of the throughput as measured above. It was not built with the commit index by itself.

**Test.** `test/known/last-write-gives-way-after-an-unseen-rollback.py` shows the bug with the third store away, and `test/known/long/two-old-disks-drop-a-last-write-while-the-third-is-up.py` with it up. Both are expected to fail.

**Since then.** The cluster still cannot know, but [its answers now say so](../doubts.md), and the tests demand that.
