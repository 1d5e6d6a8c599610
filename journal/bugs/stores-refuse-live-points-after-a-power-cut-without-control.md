# Stores refuse live points after a power cut, while control stays down

**Found by** the tester of what the journal admits, a model. **It is not fixed.** `d5497f8` took those points, and could misplace them with one old disk.

**How it shows.** All nodes lose power. The stores and the router return, and answer 503 until control does.

**Cause.** A store may fence alone, and may come back on an old disk. So after a start it pledges only with proof, and no peer holds its [deposit](../pledges-on-proof.md).

**The attempt.** Each store noted its fences in the cold store, and gave none alone until the note was stored. A store that found no note beyond its view was proven.
The script then held, as did the tests of forgotten fences. But a range could no longer leave a group that had lost its majority while the cold store was away. That is promised, so the change was not kept. `TestARangeLeavesAGroupWithoutAMajorityWhileTheColdStoreIsAway` fails with it.

**Why no fix keeps all promises.** Take a group of A, B and C, and two histories.

1. All nodes lose power.
2. B and C lose power. Control reaches only A and stores that have just joined, and moves a range to those by A's fence. Then they all lose power, and A returns on a copy of its disk from before the fence.

Without control and the new stores, A, B, C, the routers and the cold store hold the same bytes in both. Taking points in the first therefore misplaces them in the second. One of three must go: that move, safety with one old disk, or these writes.

**Test.** `test/fixed/stores-refuse-live-points-after-a-restart-while-control-is-down.py`, which is expected to fail.

**Since fixed,** by [a trade with the cold store](../a-live-majority.md).
