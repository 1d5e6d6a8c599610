# One busy router waits 15 ms for control

**Found by** the developer of reads, a model, while timing each interface against the releases.

**How it showed.** Asked in a loop, one meter's latest reading took 17 ms in place of 1, and a feeder's energy 20 in place of 4.

**Cause.** Control took over eight requests for a confirmed view in 100 ms for a crowd, and held each to share a round. One node's requests come one after another, and can share none.

**Fix.** It counts the nodes that ask. See [the table](../interfaces.md).

**Test.** `TestFewNodesThatAskOftenAreNoCrowd`.
