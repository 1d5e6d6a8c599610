# A total that ended at the least time panicked

**Found by** the tester of stress, a model.

**How it showed.** The connection closed with no answer.

**Cause.** One was subtracted from the end before it was clamped.

**Fix.** It is clamped first.

**Test.** `TestATotalMayEndAtTheLeastTime`, seen failing without the fix.

**Cost.** None.
