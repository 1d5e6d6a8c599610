# One token took every PromQL turn

**Found by** the tester of a secure cluster (a model). The other two parts of this row have their own entries.

**Cause.** The 8 turns went in order of arrival, and a slow reader of a large answer kept its own.

**Fix.** They are shared as the memory for queries is, so one token gets 6.

**Test.** `TestOneOwnerLeavesTurnsForAnother`.
