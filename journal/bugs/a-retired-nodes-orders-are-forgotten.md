# A recovery forgot the orders that a retired node knew

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control, a delete and a field were forgotten if their nodes had been retired.

**Cause.** [The first fix](a-recovery-of-control-forgets-orders.md) assumed that whoever knows a lost order is silent, and then returns and joins.

**Fix.** A retired node is still heard.

**Test.** `TestARetiredNodeThatReturnsIsHeard`.

**Cost.** A delete that is found after other edits have begun is listed as failed and not carried out, since summaries cannot tell what those edits stored.
