# Members on empty disks vouched for old orders

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control beside such members, history expired by an old retention.

**Cause.** [The first fix](a-recovery-of-control-forgets-orders.md) assumed that whoever knows a lost order is silent, and then returns and joins.

**Fix.** A majority on empty disks counts as unheard, unless most other nodes saw control to its end.

**Test.** `TestMembersOnEmptyDisksVouchForNoOrder`.

**Cost.** None.
