# A request with no body could lose its answer if its sender half-closed

**Found by** CI, as a rare failure of `TestARefusedBodyStoresNothing`. The fix of bug 86 caused it.

**Cause.** A connection that ends within a head is closed, and a head counted as read only once its handler ran. With no body, net/http reads on in the background before that, and could meet the end first.

**Fix.** The head counts as read when net/http marks the connection active, which is before that read.

**Test.** `TestAWholeRequestIsAnsweredThoughItsSenderHasEnded`. No tester has seen this change.
