# A bequest undid a later order

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control, a returning store undid a shortened retention.

**Cause.** [The first fix](a-recovery-of-control-forgets-orders.md) assumed that no one gives an order before the silent nodes return.

**Fix.** Each order notes, for the unheard nodes, which settings it overrules.

**Test.** `TestABequestUndoesNoLaterOrder`.

**Cost.** None.
