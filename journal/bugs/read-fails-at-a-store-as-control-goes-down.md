# A read at a node with both roles failed as control went down

**Found by** the tester of the core, a model, in a recorded run. The second release has it too.

**How it showed.** A read past the horizon, begun at a node that is store and router in the first second or two without control, got a 503 after 3 s.

**Cause.** A store does not raise its pledge for its own node, so one that had never pledged answered with a bound of 0. That also stood for "a member is silent". A read needs only the fences.

**Fix.** A group whose members have all answered has a bound of at least 1, which is still below any horizon.

**Not taken.** Asking for pledges again until the read's deadline. It would split the time that a slow control needs, and a group that lacks a member is outside the promise.

**Cost.** None.

**Test.** `TestAStoreThatHasPledgedNothingStillShowsThatItGaveNoFence` in `internal/data/cluster` fails without the fix.
