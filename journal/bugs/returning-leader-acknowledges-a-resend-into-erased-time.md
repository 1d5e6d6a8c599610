# A returning leader acknowledged a resend into erased time

**Found by** the tester who followed leads, a model.

**How it showed.** A store lost the lead, a request that it had stored was erased, and it won the lead back. The same request then got a 204.

**Cause.** A leader keeps remembered repeats out of the log, unless an edit has passed them. It judged that by the edits that it had applied, before it had applied its predecessor's.

**Fix.** Repeats are left out only while the replica leads with its log applied, and their answer holds only if the entry is committed in that same term. The memory itself is kept, since resends are likeliest just after a change of leader.

**Test.** `TestAReturningLeaderTakesNoErasedRequestForARepeat`, seen failing without the fix, and `TestRepeatsHoldOnlyWithinOneEstablishedTerm`.

**Cost.** One atomic load for each call.
