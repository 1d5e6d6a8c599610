# Old disks pledged past a move that they had forgotten

**Found by** the tester of the fixes to the core, a model. `0e7b62a` has it too.

**How it showed.** All disks but one store's were put back to before a move, and that store started 9 s late. Control [waited](26-control-waits-for-a-dead-store.md) for it, but the groups without it acknowledged points under the old scheme.
Control then took the later timeline. Those points lay in partitions that had ended, no read returned them, and reads said complete.

**Cause.** Writes go on without control by the pledges of all of a group's stores. One of them had given a fence for the move, and had forgotten it with the rest. Control doubted its own disks after a start, and the stores did not.

**Fix.**

- A store that has just started raises no pledge while control is starting or waiting. It begins once it follows control, or a peer that did has no newer view, or control has had no leader for 4 s.
- It raises none while the bucket shows a later history of a group that it leads.
- Each replica keeps the last timestamp of each partition. If that lies beyond the partition's end, its leader has a gap declared, which reaches past that end.

**Failed attempts.**

- The rule about the bucket came first. With default settings the bucket knows nothing for minutes, and the same tester showed the loss again. The tester of the operator's tools did too, by starting the stores in turn: the rule holds only once a store leads.
- The 4 s first counted from the start of the process. A store whose peers are away takes longer than that to check its disk, so they now count from its first report.
- The gap first came from a scheme that arrived below the pledges in memory. Its tester, a model, stopped the old stores before starting the others, and the loss was silent again. The points themselves are now the evidence.
- A gap for each threshold could not be accepted once there were over 32, since a group remembers only that many. There is now one, and `TestStraysMakeOneGapUntilALossIsAccepted` checks that.
- That gap was named by its threshold alone, so the same loss a second time was silent, as another tester showed. Its id now changes with each accepted loss, and a standing one grows.
- New nodes waited too, so a cluster that lost control in its first seconds stalled. `TestRoutersShareOutThePledgesAndCoverForOneThatStops` caught that.
- A wait at the group's leader, in place of each store, was only considered. It would end too early when the nodes are started one by one.

**Cost.** After a stop of all nodes, no group takes live points while control waits for a silent store. Before, the groups without that store did. With one of four stores dead, the first write after a power cut succeeded at 15 s in place of 7 s, and after a longer stop at about 22 s in place of 9 s. With control down, they begin 4 s after their stores are ready. A replica makes one more pass over each entry's timestamps.

**Tests.** `TestStoresOnOldDisksPledgeNothingWhileControlWaits`, `TestStoresOnOldDisksPledgeNothingWithoutControlIfTheColdStoreKnowsBetter` and `TestPointsPledgedPastAForgottenMoveAreDeclared` each fail without their part.
`TestAStoreThatRestartsWithoutControlTakesItsPeersWord` bounds the cost.

**Still open.** If control is down too, the stores cannot tell this from a power cut with control away, through which they must take writes. The loss is then declared, but not mended: `test/known/old-disks-without-control-write-past-a-move.py`.
Writing the points again in their right group would double them, since no entry removes a point from a log, and reads do not deduplicate. Stopping the stores as `forked` would be loud only until they restart.
A point that is sent again is stored a second time, and a wide read has both, also after `--accept-loss`. By the code, such points are not declared if all are stamped before a loss that was accepted in their group. Only control declares a gap, so reads say complete until it is back.
