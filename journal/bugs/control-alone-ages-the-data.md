# Wrong clocks on control alone aged the data

**Found by** the review of what the manual admits (a model). It had only been reasoned about.

**How it showed.** In the simulator, control's clock was put a day ahead while every other node's was right. After twice the hot retention, cluster time followed, so data went cold and expired a day early. A day behind, it followed as well.

**Cause.** The horizon asked the other nodes' clocks about a jump, and cluster time did not.

**Fix.** Time in which most nodes deny a jump no longer counts toward the wait. `wattshed accept-clocks` still ends it.

**Test.** `TestClusterTimeNeverFollowsAJumpThatMostNodesDenyUnlessItIsAccepted`.

**A failed attempt.** Not counting the first 8 s either made the horizon wait again once the other clocks were mended.

**Cost.** If control alone is right, the cluster no longer comes round after an hour. Requests that are mostly ahead get a 503 until the other clocks are mended or the jump is accepted, and status says so. It needs cluster format 2.

**What is left.** Clocks that are wrong on half of the nodes, or since a stop of all, are still believed. From inside, that is the same as a long stop, or as clocks that were mended.
