# A recovery forgot orders that only the bucket knew

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control, orders were lost with the disks of the nodes that knew them.

**Cause.** [The first fix](a-recovery-of-control-forgets-orders.md) assumed that whoever knows a lost order is silent, and then returns and joins.

**Fix.** A rebuilt group gives control the orders in the manifest that it takes up.

**Test.** `TestOrdersThatOnlyTheBucketKnowsComeBack`.

**Cost.** None.
