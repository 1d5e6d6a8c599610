# A cold replace of a register alone billed a return

**Found by** seed 10000000032 with small thresholds. The tester of the simulator, a model, found the cause.

**How it showed.** A register's return counted in full, in a row that did not say `estimated`.

**Cause.** A replace that keeps other fields must keep the stored pieces. A new leap inside one was hidden from the reader, who alone knows the earlier levels.

**Fix.** Such a replace is refused, and its message asks for all fields.

**Test.** `TestACorrectionOfARegisterAloneCountsNoLeap`.

**Cost.** That correction needs the other fields' readings too, or a delete of the bucket first.
