# Old disks pledged past a move that they had forgotten

**Found by** the tester of the fixes to the core, a model.

**How it showed.** All disks but one store's were put back to before a move, and that store started late. Control [waited](26-control-waits-for-a-dead-store.md) for it, but the groups without it acknowledged points under the old scheme.
Control then took the later timeline. Those points lay in partitions that had ended, no read returned them, and reads said complete. With five stores control had gone on before, and the late store had stopped as `forked`, so the fix to that had made a loud case silent.

**Cause.** Writes go on without control by the pledges of all of a group's stores. One of them had given a fence for the move, and had forgotten it with the rest.

**Fix.** A store raises no pledge while the bucket shows a later history of a group that it leads.

**Considered.** Stopping a node whose pledges a new scheme undercuts would be loud only until it restarts. Setting the group aside and salvaging it would bring the points back, but a replica knows its partitions' times only roughly, so it needs a scan first. Neither was built.

**Cost.** While control is away, such a store's groups refuse live points.

**Test.** `TestControlOnOldDisksWaitsIfOnlyTheColdStoreKnowsBetter` now writes while control waits, and fails without the fix.

**What is left.** With no word from the bucket, the stores cannot tell this from a power cut while control is away, through which they must take writes.
