# A store's restart while control was away refused writes for 8 s

**Found by** the tester of the core, a model.

**How it showed.** Control had been down for 12 s, and one store was restarted within a second. Its groups refused live points from 3.4 to 8.4 s after that. All clocks were right.

**Cause.** A store pledges by its wall clock only if that is within 10 s of its count of cluster time, or has run steadily for 8 s. A store that has just started counts on from control's last clock, so control's whole absence looked like a jump of its own clock.

**Fix.** The store does not wait if it knows of a pledge, a peer's or its own, within 10 s of where its wall clock would put the next. Some store has then sat out the 8 s for that time already.

**Why no point can be misplaced.** The change is only to how high a store is willing to pledge, and placement holds for any height. A store still syncs a pledge before it gives it, never fences below it, and lists its fences and its view's revision with it. A wrong clock can thus only put off scheme changes, and now by at most 10 s beyond a pledge that was already given.
An old disk gives no pledge until it is cleared against its peers, and raises none during the wait that follows a start, as before. Stores that were all put back hold only the pledges of the time of their copies. If those are within 10 s of the present, they now pledge as soon as they always did with a view of that age. The 8 s never were a guard against them: they ended by themselves, with no node's word.

**Cost.** None on the path of a point. While control is away, pledges follow several steps of the clocks of under 10 s each at once, as the horizon does.

**Test.** `TestAStoreRestartsWithoutARefusalWhileControlIsLongAway` in the simulator fails without the fix. `TestStoresThatRestartWithFastClocksStillWaitBeforeTheyPledgeByThem` fails if any pledge is taken for such proof.

**Still open.** The store [checks its disk for 4 s](store-restart-without-control-fails-reads.md), which fails reads and can cost a few writes.
If no peer has followed control since it started, the restarted store sits out [the wait that guards against old disks](old-disks-pledge-past-a-forgotten-move.md), and writes are refused from 3.9 to 8.3 s: `test/known/store-restart-before-control-has-run-refuses-writes.py`.
Taking the word of a peer that has only waited was not built. Stores on old disks that start one by one would then vouch for each other while control waits, and lose points.
