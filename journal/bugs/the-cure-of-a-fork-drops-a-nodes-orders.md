# The cure of a fork dropped a node's orders

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control, a delete and a field were forgotten if their nodes had been cured of a fork.

**Cause.** [The first fix](a-recovery-of-control-forgets-orders.md) assumed that whoever knows a lost order is silent, and then returns and joins.

**Fix.** A forked node leaves its bequest in a file of its own.

**Test.** `TestAForkedNodeKeepsItsOrdersThroughTheCure`.

**Cost.** None.
